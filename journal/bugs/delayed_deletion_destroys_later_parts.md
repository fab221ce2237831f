# A delayed Abort or DeleteBucket destroyed parts that were acknowledged later

- **Script.** `delayed_deletion_destroys_later_parts`
- **Found by** the tester of recorded histories, a model.
- **Symptom.** A proxy held the request for 5 s. Its client gave up, went on uploading, and lost the upload when the request arrived.
- **Cause.** Abort was not ordered at all. DeleteBucket was ordered only after changes of the bucket, and neither Create nor a part records its signature.
- **Fix.** If such a request can be stale, the gateway first reads the time of the latest creation or part among the uploads that it would end. The usual rule then refuses an earlier signature with 503, and accepts the retry. A running Complete, or a read that fails, counts as later than any signature. A request that is held up after it has skipped that read is repeated with it.
- **Rejected.** Recording each part's signature in the key's register would add a swap to every part. Recording that of Create or Abort would make other writers of the key stale. Refusing every late request once would cost a client with a skewed clock one 503 for each Abort.
- **What remains.** A part that is acknowledged between that read and the swap, and a client that has resumed an upload but not yet stored a part.
- **Cost.** Nothing for a request that arrives on time. A late one takes one inventory for each upload.
- **Tests.** `test_delayed_deletion_spares_a_later_part_and_its_retry_succeeds`, `test_delayed_deletion_of_an_unused_upload_succeeds`.
