# The SDK for JavaScript could not download a multipart object

- **Script.** `javascript_sdk_cannot_download_masters`
- **Found by** the tester of the clients, a model.
- **Symptom.** `Checksum mismatch: expected "iCBcYw==-3"` for every object with a composite checksum, which boto3 and the SDK itself write by default. New in 0.5.0.
- **Cause.** GetObject added the CRC64NVME beside the composite CRC32. The SDK skips validation only if every checksum header ends in `-N`, and then validates the first algorithm that it knows. CI used the SDK only to upload masters and to read small objects.
- **Fix.** GetObject returns a composite checksum alone, as Amazon S3 does. HeadObject and GetObjectAttributes keep both.
- **Rejected.** Returning only the CRC64NVME would let clients validate the body, but contradicts `ChecksumType`, and the SDK needs an extra package for that algorithm. A client profile would fail behind a proxy that rewrites `User-Agent`.
- **Cost.** A client that knows CRC64NVME no longer validates such a download by itself, as in 0.4.0.
- **Test.** `tests/clients/test_interoperability.py`: each library and installed program reads a small and a multipart object of every other. The SDK for Rust and the CRT client are not in it, because CI does not build or select them.
