# After a reset by 0.2.0, salvage preferred the outdated body

**Found by:** the operator tester, a model.

**Symptom:** The survivors of that reset had missed a replacement. After the upgrade, salvage called it `superseded`.

**Cause:** Such a reset chose no new generation. Salvage detected it, but took whatever the key had for a later write.

**Fix:** A version is no later write if it was published between the creation of the old bucket and the old version, and its key has not issued that one's upload number.

**Test:** `record_without_a_new_generation_keeps_only_a_version_that_is_later` in `crates/protocol/src/records/key/restoration/tests.rs`.
