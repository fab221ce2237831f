# fsspec never finished a copy of over 15 s

- **Script.** `fsspec_copy_never_finishes`
- **Found by** the tester of the clients, a model.
- **Symptom.** `fs.mv` of 150 MiB on slow disks raised `ReadTimeoutError` after 228 s, without a copy.
- **Cause.** s3fs sets a read timeout of 15 s, but had the profile of boto3, whose early 200 comes after 25 s. Each timeout cancelled the copy.
- **Fix.** The delay of the early 200 is part of the profile. aiobotocore gets it after 10 s, and waits at most that long in a queue.
- **Cost.** s3fs adds no name of its own, so other users of aiobotocore get `SlowDown` after 10 s instead of 50 s. Their copies of over 10 s also lack the version ids, which are headers.
- **Test.** `test_fsspec_finishes_a_copy_that_outlasts_its_read_timeout`.
