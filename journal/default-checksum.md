# A CRC64NVME for every object

## The problem

`aws s3 mv` of a master sends Create without an algorithm, and relies on S3 to add a CRC64NVME. Barrow added none, so the released
master had lost the checksum of the incoming one.

Every body already gets a CRC-64/NVME, twice, to detect [memory errors](wrong-shards.md) between its digests. The value only had to be kept.

## Where to keep it

| Option | Why not, or why |
|---|---|
| As the part's checksum, if the client sent none | No format change. But boto3 sends a CRC32 with each part of an upload that has declared no algorithm, and such an object would have none. It would also add a CRC pass to the GETs of clients that never asked for one |
| In the part and, beside the client's checksum, in the object | The object's summary is nested in key records, version records and logged answers, all of which would change |
| **In an optional field of the part** | Chosen. Complete combines the values. An object whose client has chosen another algorithm derives its CRC64NVME from the manifest when a request asks for it |

Amazon S3 keeps only the client's algorithm. Barrow returns both, because the composite CRC32 of boto3 depends on the part size, and so
cannot show that a copy by another tool is the same film.

That made a HeadObject with `x-amz-checksum-mode` load the manifest: 25 calls instead of 24, and 28 ms instead of 4 on disks with 20 ms. Key and version records
therefore now have that second checksum in an optional field, and no request derives it. The logged answers do not need it.

A client that asked for CRC64NVME had caused a third pass with the same polynomial, which is gone.

An inline object has no manifest, so its CRC64NVME is computed from its bytes, also if an earlier release stored it. The test of the
archived clusters compared all checksum headers with those of the release, and now verifies this added one against the body instead.
