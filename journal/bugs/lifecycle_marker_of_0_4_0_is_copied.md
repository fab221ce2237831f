# A lifecycle marker of 0.4.0 was copied

- **Found by** a tester of replication, a model. Script: `lifecycle_marker_of_0_4_0_is_copied`.
- **Symptom.** After the upgrade, a rule with existing objects and markers hid an expired master at the remote.
- **Cause.** Only 0.5.0 flags such a marker.
- **Fix.** Since 0.4.0, a key records when its last change was signed. A marker that is a lifecycle day later than that cannot be a client's, and is skipped. Every other marker is copied, because skipping a client's would revive a deletion.
- **Cost.** A lifecycle marker of 0.4.0 is still copied if a client has changed the key since, or if its object is from an earlier release.
- **Tests.** `scan_selects_no_unflagged_marker_of_a_lifecycle_rule` in `crates/protocol/src/records/key/outbox/tests.rs`.
