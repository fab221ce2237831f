# boto3's default presigned URLs for locks and attributes got 403

- **Found by** the second clients tester, a model, as a lead.
- **Symptom.** URLs with Signature Version 2 for GetObjectRetention, GetObjectLegalHold and GetObjectAttributes got `SignatureDoesNotMatch`.
- **Cause.** botocore leaves those sub-resources out of the signature, and Barrow required every sub-resource in it.
- **Fix.** A GET may omit these three. The holder of a GetObject URL gains nothing: its response already shows the lock, and GetObjectAttributes needs a signed header.
  A PUT must still sign them, or the holder of an upload URL could release a legal hold. Such URLs need Version 4.
- **Tests.** `test_default_presigned_urls_read_locks_and_attributes` and `test_presigned_url_permits_only_its_own_request`.

The same report noted that a GET with the `partNumber` of an empty last part is a 200 without `Content-Range`. That is unchanged: the body and the part count are right,
and that header cannot express an empty range.
