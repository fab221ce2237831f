# Without the survivors' files, salvage kept a deleted object

**Found by:** a tester of the fixes, a model.

**Symptom:** 3 survivors had missed a deletion, and were erased or down during the salvage of the other 9 disks. It exited with 0, and the object stayed.

**Cause:** Salvage found outdated versions and tags by comparing old disks with each other, and never with the live key.

**Fix:** A key records the range of sequences that it got from fewer than 4 disks, with their set and generation. A salvage of that
generation treats those versions like the copies of one more disk. It removes one only if the old disks have issued and ended its upload,
or logged its removal. A comparison without that record could remove a version that was salvaged from an earlier format.

**Cost:** About 30 bytes in such a key's record, and one more read per key in a salvage. A reset below cluster version 4 stores no
range, so a salvage still needs its survivors.

**Tests:** `salvage_repeats_a_missed_deletion_after_the_survivors_are_erased` and its two neighbors in
`crates/barrow/tests/cluster/outdated_survivors.rs`.
