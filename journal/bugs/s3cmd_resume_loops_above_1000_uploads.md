# `s3cmd put --continue-put` never ended above 1,000 open uploads

- **Found by** the clients tester, a model.
- **Symptom.** s3cmd requested the first page again and again.
- **Cause.** It sends `KeyMarker` and `UploadIdMarker`, which were ignored as unknown parameters.
- **Fix.** ListMultipartUploads accepts both spellings.
- **Tests.** `s3_api/listing_arguments.rs`.
