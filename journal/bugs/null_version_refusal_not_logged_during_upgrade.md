# A refusal for a protected `null` version was not recorded during an upgrade

- **Found by** the simulation, with seed 7007672. The simulation tester, a model, showed it on real processes.
- **Symptom.** A DeleteObject got 403, and its delayed attempt later hid a master behind a delete marker.
- **Cause.** The format of cluster version 2 cannot represent that refusal, so it was skipped.
- **Fix.** It is logged as a refusal of version 2 under a derived id, as buckets do. Release 0.2.0, which has no such refusal, reads the record and ignores the entry.
- **Test.** `refusal_for_a_null_version_survives_the_format_of_version_2` in `invocations/tests.rs`.
