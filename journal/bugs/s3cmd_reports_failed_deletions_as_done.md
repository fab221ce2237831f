# s3cmd reported refused deletions as done

- **Found by** the clients tester, a model.
- **Symptom.** With 4 of 12 disks down, `s3cmd del --recursive` printed every key and exited with 0. All still existed.
- **Cause.** DeleteObjects answered 200 with an error for each key, and s3cmd never reads that document.
- **Fix.** The request fails if every key has a server error. For a client without `User-Agent`, one such key is enough, and there is no early 200.
- **Cost.** A DeleteObjects from s3cmd must end within its timeout. It still overlooks a key that lacks a right or is locked, for which S3 defines the 200.
- **Test.** `request_fails_if_its_client_must_repeat_it` in `s3_api/bulk_deletions.rs`.
