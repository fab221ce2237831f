# Without the survivors' files, salvage keeps a deleted object

**Found by:** a tester of the fixes, a model.

**Symptom:** 3 survivors had missed a deletion, and were erased or down during the salvage of the other 9 disks. It exited with 0, and the object stayed.

**Cause:** Salvage finds outdated versions by comparing old disks with each other, and never with the live key.

**Open:** One attempt was undone because it deleted acknowledged data, and no tester had time for the second. Both recorded in the key what it had got from fewer
than 4 disks, and treated those versions like the copies of one more old disk.

| The key recorded | Result |
|---|---|
| A range of sequences, with the set and generation | A tester, a model, found that a repeated salvage removed a null version that it had restored, that earlier copies of the disks reverted tags, and that disks from before a reset by 0.2.0 removed later objects |
| Each upload, with the ballot too. The old record also needed a later date | The scripts of the first two passed. That of the third still failed, but it also has [an older cause](earlier_format_deletes_later_objects.md), so this design is worth another attempt |

**Test:** `salvage_repeats_a_missed_deletion_after_the_survivors_are_erased` is expected to fail.
