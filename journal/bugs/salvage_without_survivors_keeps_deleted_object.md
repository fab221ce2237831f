# Without the survivors' files, salvage keeps a deleted object

**Found by:** a tester of the fixes, a model.

**Symptom:** 3 survivors had missed a deletion, and were erased or down during the salvage of the other 9 disks. It exited with 0, and the object stayed.

**Cause:** Salvage finds outdated versions by comparing old disks with each other, and never with the live key.

**Open:** There was no time for an attempt. A fix must tell such a version from one that was salvaged from another generation.

**Test:** `salvage_repeats_a_missed_deletion_after_the_survivors_are_erased` is expected to fail.
