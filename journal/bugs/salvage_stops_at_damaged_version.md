# One bad block stopped the salvage of all older versions

**Found by:** the recovery tester, a model.

**Symptom:** With exactly 8 old disks and one bad block in the newest version of a key, salvage restored none of its
versions. `delete-lost` then deleted the intact ones too.

**Cause:** `salvage_key` returned at the first error, and goes from the newest version.

**Fix:** An error fails only its own version, which is listed as `failed` with the error and the skipped files. A failed
version does not use up the time of a call.

**Cost:** The JSON report has a further state.

**Test:** `damaged_version_fails_alone_and_names_its_disk` in `crates/barrow/tests/cluster/salvage_damage.rs`.
