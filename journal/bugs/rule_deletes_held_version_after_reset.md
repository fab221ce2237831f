# A rule deleted locked versions for good after a reset

**Found by:** the operator tester, a model.

**Symptom:** The survivors had missed a legal hold and a GOVERNANCE retention. A rule deleted both versions, and salvage called
them `superseded`.

**Cause:** Only a COMPLIANCE retention overrode a logged deletion.

**Fix:** The log tells an expiry from a deletion. An expiry is void if the old disks show the version locked, or current
although the rule took it for noncurrent. A legal hold also overrides a client's deletion.

**Cost:** None.

**Test:** `expiry_counts_only_if_the_rule_has_seen_the_true_state` in
`crates/protocol/src/records/key/restoration/tests.rs`.
