# Status advised replacing the only disks with the data

**Found** in a browser by a tester, a model.

**Symptom.** With 5 failed disks, it said "erase none of them" for the set and "Replace the disk" for each. With all disks serving
again, it still said to bring them back.

**Cause.** A disk's advice ignored its set, and the set's advice ignored its disks.

**Fix.** While a set is at risk or unknown, no advice for its disks says to replace one. With 12 live disks, the advice for data
at risk names repair or the restore of lost objects.

**Test.** `test_no_step_replaces_a_disk_that_its_set_may_need`.
