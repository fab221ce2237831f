# A disk from before a reset by 0.2.0 undid later writes

**Found by:** the known-issues tester, a model.

**Symptom:** After the upgrade, one such disk was mounted at its position. One key reverted to its earlier body and one became 404.

**Cause:** That reset kept the first generation, so the disk looked like one that had only been down during the upgrade.

**Fix:** From cluster version 4, a set of the first generation records the first disk that serves at each position. A disk without a copy of
that record asks its peers before it gives them any register. If they name another disk, it drops its label and catches up as a blank one.
The first attempt refused such a disk for good. The simulation showed that this also hits one that was merely replaced and returns.

If no disk has served at a position since the upgrade, nothing is recorded, and any disk with its label joins. The reproduction
mounts the disk 5 s after the upgrade, and still failed in 1 of 3 runs. A copy that waits 12 s passed 3 of 3; in one, the version took 6.6 s to rise.

**Cost:** A new record type, and one more round in a catch-up before version 4. Salvage no longer reads the records of such a disk once it has been mounted at its position.

**Test:** `disk_from_before_the_upgrade_keeps_its_registers_unless_it_was_replaced` in `crates/barrow/tests/cluster/stored_formats/replaced_disk.rs`.
