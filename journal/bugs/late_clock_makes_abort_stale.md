# The first Abort of a client whose clock is behind got 503

- **Script.** `abort_of_client_with_late_clock`
- **Found by** the tester of the last fixes, a model. [A fix](delayed_deletion_destroys_later_parts.md) had caused it.
- **Cause.** The upload's creation, by the cluster's clock, counted as a use that the Abort's signature must follow.
- **Fix.** Only parts and a running Complete count. An Abort names the upload's id, so it cannot precede the creation.
- **What remains, on purpose.** A DeleteBucket names no upload, so the creation still counts for it, and such a client needs one retry. So does its Abort after a presigned part,
  which is dated by the cluster.
- **Test.** `late_abort_is_stale_only_after_a_later_part`.
