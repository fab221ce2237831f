# With corrupt labels, salvage omitted a master and exited with 0

**Found by:** the operator tester, a model.

**Symptom:** The 9 disks with a master had corrupt labels, and the 3 survivors had missed it.

**Cause:** Salvage required only as many readable databases as the generation had labelled disks.

**Fix:** A disk without a label counts for every generation, so the exit status is 2.

**Test:** `disks_without_labels_do_not_pass_for_empty_beside_three_survivors` in `crates/barrow/tests/cluster/salvage_damage.rs`.
