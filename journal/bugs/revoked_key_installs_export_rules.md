# A revoked key installed replication and notification rules

- **Script.** `revoked_key_installs_export_rules`
- **Found by** the tester of studio administration, a model.
- **Symptom.** PutBucketReplication and PutBucketNotification got 200 about 6 s after `revoke-key` had returned, and a master was then copied to the remote.
- **Cause.** Each known wait had its own check of the key, and the trial of a target had none. Only changes of objects checked their signer at all, and only against a list that could be seconds old. Admin calls checked once, although some run for hours.
- **Fix.** Every change of an object, a bucket, a quota or a created key begins in `commit_as_signer`. That reads the revocations unless the node has done so in the last 250 ms, and `revoke-key` waits 250 ms before it returns. So no wait of a request needs a check of its own. An admin call is cancelled once its key is revoked, with a 503, since a 403 would state that nothing has changed.
- **Rejected.** A read before every change adds a round trip to each step of a small PutObject. A check in every register change would also stop the steps that finish a change which is already decided.
- **Not covered.** A change that waits for a busy register, or for a quorum, polls every 250 ms, and can commit within that time. It counts as being committed.
- **Cost.** `revoke-key` takes 250 ms longer. On an idle node, a request that has run for over 250 ms makes one more round trip.
- **Tests.** `rule_whose_trial_outlasts_the_revocation_is_not_installed`, `long_admin_call_ends_with_the_revocation`.
