# A disk from before a reset by 0.2.0 undid later writes

**Found by:** the known-issues tester, a model.

**Symptom:** After the upgrade, one such disk was mounted at its position. One key reverted to its earlier body and one became 404.

**Cause:** That reset kept the first generation, so the disk looked like one that had only been down during the upgrade.

**Fix:** From cluster version 4, a set of the first generation records the first disk that serves at each position. A disk without a copy of
that record asks its peers before it gives them any register. If they name another disk, it drops its label and catches up as a blank one.
The first attempt refused such a disk for good. The simulation showed that this also hits one that was merely replaced and returns.

The record exists only some seconds after the upgrade, so the reproduction still failed in 1 of 3 runs. While a position has no
entry, the disk now compares its start number with those that its peers have stored for the position. It rejoins as a blank
disk if most of them know a later start, or a start of another history. A disk that was rolled back looks the same, and is treated alike.

**Cost:** A new record type and message, and two more rounds in a catch-up before version 4. Until then, a rolled-back disk needs 8 peers instead of 7. Salvage no longer reads the records of such a disk once it has been mounted at its position.

**Test:** `disk_from_before_the_upgrade_keeps_its_registers_unless_it_was_replaced` and
`replaced_disk_is_recognized_before_the_cluster_version_rises` in `crates/barrow/tests/cluster/stored_formats/replaced_disk.rs`.
