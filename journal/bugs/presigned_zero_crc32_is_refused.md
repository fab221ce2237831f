# A presigned PUT with the CRC32 of an empty body got 403

- **Found by** the clients tester, a model.
- **Symptom.** boto3's default URL for an empty file got `SignatureDoesNotMatch`.
- **Cause.** That value was dropped as the placeholder of the SDK for JavaScript, before Signature Version 2 was computed over it.
- **Fix.** It is dropped only from URLs of version 4, the only one that SDK has.
- **Tests.** `test_version_2_url_may_have_the_checksum_of_an_empty_body` in `tests/clients/test_api.py`.
