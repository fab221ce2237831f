# Salvage refused 8 disks after a second loss

**Found by:** the recovery tester, a model.

**Symptom:** 7 survivors of the first loss also had the second generation. With an eighth disk of the first, every object was
`too few disks`.

**Cause:** Only the latest generation that had a version counted towards its 8 disks.

**Fix:** The members of all generations that have the version count.

**Cost:** None.

**Test:** `later_generation_does_not_hide_eight_disks_of_an_earlier_one` in `crates/barrow/tests/cluster/salvage_damage.rs`.
