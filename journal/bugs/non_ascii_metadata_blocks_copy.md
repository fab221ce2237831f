# boto3 could not copy a master with non-ASCII metadata

- **Found by** the clients tester, a model.
- **Symptom.** The copy failed with `ParamValidationError`.
- **Cause.** Such a value was returned as raw bytes, and botocore sends only ASCII.
- **Fix.** botocore and s3cmd get an encoded word of RFC 2047, as from Amazon S3. Encoding it for every client broke `mc cp --preserve`, as the tester of this fix, a model, found. Exactly that form is decoded in requests, so that a copy stays within the size limit.
- **Cost.** A program that read the raw bytes must decode the value.
- **Tests.** `test_master_with_non_ascii_metadata_is_copied_in_parts` in `tests/clients/test_api.py`.
