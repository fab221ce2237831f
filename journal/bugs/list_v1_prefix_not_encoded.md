# ListObjects did not encode `Prefix`

- **Found by** the clients tester, a model.
- **Symptom.** A client that decodes `Prefix` and sends it again, like version 1 of the SDK for Java, lost every page after the first if the prefix had a `+`.
- **Cause.** It was left raw for every client, because botocore does not decode it.
- **Fix.** It stays raw only for botocore, so each client reads the prefix that it sent. Amazon S3 encodes it for botocore too, but ceph/s3-tests expects it raw.
- **Tests.** `s3_api/listing_arguments.rs`.
