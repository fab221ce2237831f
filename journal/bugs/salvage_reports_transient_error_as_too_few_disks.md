# Salvage reported a transient error as too few disks

**Found by:** the recovery tester, a model.

**Symptom:** With one of 8 old disks failing 30% of its operations, about 6% of the intact objects were `too few disks`,
without any error.

**Cause:** Every error of a disk meant that it lacks the files.

**Fix:** Only `NotFound` means that. Other errors are repeated, and then make the version `failed` if the file may be needed.
So does a live member that does not answer.

**Cost:** None.

**Test:** `transient_errors_are_not_reported_as_too_few_disks` in `crates/barrow/tests/cluster/salvage_damage.rs`.
