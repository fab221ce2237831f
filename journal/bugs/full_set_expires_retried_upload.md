# A full set expired an upload whose client kept retrying

- **Found by** the fourth history tester, a model, by reading.
- **Symptom.** A set was full for longer than `garbage.upload_expiry`, and aborted an upload whose client had retried all along.
- **Cause.** Only a stored attempt counted as activity, and a refused part leaves no file.
- **Fix.** Every part that opens a stream restarts the idle time. The time for which a set is full still counts: otherwise abandoned
  uploads that have filled a set would never expire. A client that sends no part for the whole period cannot be told from one that is gone.
- **Cost.** One insertion into a set per shard.
- **Test.** `full_set_expires_only_the_upload_whose_client_has_stopped_retrying` in the simulation's `scheduled/idle_uploads.rs`.
