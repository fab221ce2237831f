# No version of a key from 0.4.0 could be copied to a site with stamps

- **Found by** a rerun of `lifecycle_marker_of_0_4_0_is_copied`, before any release. Its `compare` never exited with 0.
- **Symptom.** The remote refused each copy with `InvalidArgument` for `x-barrow-stamps`, so it stayed pending.
- **Cause.** A stamp was the version's sequence, which is a time. But 0.4.0 added its set's generation to that, and a key's later sequences continue from there.
- **Fix.** Such a version's stamp is the time of its publication.
- **What remains.** By reading, the stamps of such a key follow the clock alone. A clock that is set back can give a later version a lower stamp.
- **Test.** `versions_with_the_sequences_of_release_0_4_0_have_plausible_ascending_stamps` in `crates/protocol/src/records/key/outbox/tests.rs`.
