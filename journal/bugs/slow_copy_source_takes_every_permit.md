# Copies from a slow set held every permit

**Found by:** the stress tester, a model.

**Symptom:** Beside 40 copies from a set with 5 disks of 1 MB/s, a part for a healthy set got `SlowDown` after 50 s.

**Cause:** A copy counted only for its target's set.

**Fix:** It counts for its source, which leaves as many permits free as it holds. Copies and slow clients together leave a quarter. A PutObject that
queues for its key's home but is failed by the key's real set counts like a copy from that set from then on.

**Cost:** A node runs at most 16 copies from one set at a time, and 24 in all.

**Test:** `copies_from_one_set_hold_half_of_the_permits` in `crates/barrow/tests/cluster/s3_api/slow_bodies.rs`, and
`copies_leave_permits_to_other_sources_and_to_the_parts_of_their_target` in `crates/admission/src/scheduler/tests/shares.rs`.
