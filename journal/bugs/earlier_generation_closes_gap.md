# Disks of an earlier generation ended the suspension of a revoked key

**Found by:** the operator tester, a model, by reading.

**Symptom:** A key was revoked between two resets, of which the second had no survivor. A salvage of 8 disks from before the first and
3 from after it, which had missed the revocation, closed the gap, and the key worked again.

**Cause:** Such a reset knows no earlier generation, so its gap accepts any.

**Fix:** A generation closes no gap if the salvage also has a disk of a later one that has served.

**What has no fix:** Without any disk of the later generation, all files equal those of a history with one loss, in which the salvage must
close the gap. A later salvage of 8 such disks restores the revocation.

**Test:** `earlier_generation_closes_no_gap_beside_a_disk_of_a_later_one` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
