# A repeated Create opened a second upload, and a repeated Abort got 404

- **Script.** `retried_create_opens_second_upload`
- **Found by** the tester of recorded histories, a model.
- **Symptom.** boto3 lost the first response of each call. The key then had two uploads, and an Abort that had succeeded raised `NoSuchUpload`.
- **Cause.** Neither operation used the invocation id.
- **Fix.** For a client with unique ids, the 32 random bits of an upload's id come from the invocation id. A Create returns an open upload with the same bits, creator, bucket, checksum and headers. A later attempt of an Abort gets 204 if the key's record shows that the upload has ended unpublished.
- **Rejected.** Logging these answers would need a new stored variant, and would displace the answers of writes.
- **What remains.** A client whose ids may repeat still gets a second upload, because two forked processes must not share one. So does an attempt that arrives after the first upload has ended. Such an upload is empty, and expires.
- **Cost.** One more read for a repeated Abort.
- **Tests.** `test_repeated_create_and_abort_get_their_first_answers`, `test_creates_whose_ids_may_be_reused_share_no_upload`.
