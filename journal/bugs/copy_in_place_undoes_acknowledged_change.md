# A copy onto its own key undid a concurrent change

- **Found by** the history tester and the versions tester, both models.
- **Symptom.** A copy that edits metadata restored the old tags, or the old body if it had `If-Match: *` or the source `versionId=null`. Without a condition it got 412.
- **Cause.** The only guard was an `If-Match` with the source's ETag. A client's condition replaced it, a named version had none, and it did not cover attributes.
- **Fix.** For any source in the target key, the publishing swap looks up the source again, requires the same upload id, and takes its tags. The copy thus reads and writes at one
  point. If the source has changed, the gateway repeats the whole request, so the client's conditions are evaluated on the new state. A copy never takes its source's lock.
- **Cost.** A copy that loses a race runs again, and gets 503 after 10 s of lost races. Restoring a noncurrent version takes two more swaps and two more reads. No format changes.
- **Tests.** `s3_api/in_place_copies.rs`.
