# After a reset by 0.2.0, salvage preferred the outdated body

**Found by:** the operator tester, a model.

**Symptom:** The survivors of that reset had missed a replacement or a Complete. After the upgrade, salvage called those objects `superseded`.

**Cause:** Such a reset chose no new generation. Salvage detected it only by an upload number that the key had not issued, and then took
whatever the key had for a later write.

**Fix:** It also detects it by an upload that the key shows as open or aborted. A version is no later write if it was published between the
creation of the old bucket and the old version.

**Tests:** The two `record_without_a_new_generation_…` in `crates/protocol/src/records/key/restoration/tests.rs`.
