# A disk from before a reset by 0.2.0 undid later writes

**Found by:** the known-issues tester, a model.

**Symptom:** After the upgrade, one such disk was mounted at its position. One key reverted to its earlier body and one became 404.

**Cause:** That reset kept the first generation, so the disk looked like one that had only been down during the upgrade.

**Fix:** From cluster version 4, a set of the first generation records the first disk that serves at each position. A disk without a copy of
that record asks its peers before it gives them any register, and stays out if they name another disk.

If no disk has served at a position since the upgrade, nothing is recorded, and any disk with its label joins.

**Cost:** A new record type, and one more round in a catch-up before version 4. A disk that was merely replaced before the upgrade is refused too.

**Test:** `disk_from_before_the_upgrade_rejoins_unless_it_was_replaced` in `crates/barrow/tests/cluster/stored_formats/replaced_disk.rs`.
