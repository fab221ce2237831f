# Salvage ignored the original of a copied disk

**Found by:** the operator tester, a model.

**Symptom:** A disk had been exchanged for its copy, and had the eighth shard of a lost master. Salvage counted 0 old disks.

**Cause:** It dropped every disk with the incarnation of a serving one, because that one's database changes while it is read.

**Fix:** It skips only the database of such a disk, and says so. Shards never change.

**Test:** `copy_of_a_serving_disk_supplies_its_shards` in `crates/barrow/tests/cluster/salvage_damage.rs`.
