# After a second loss, salvage kept a deleted version

**Found by:** the operator tester, a model.

**Symptom:** A version from before the first reset was deleted while 3 nodes were down, and the other 9 disks were lost. After the
salvage it was current again, with exit status 0.

**Cause:** Salvage took every such version on a few disks for a restoration that had failed.

**Fix:** It is outdated if the latest record has logged its removal, and the record that holds it has not. The log
of a forwarded key continues on its home, so salvage reads those pages there. If they are lost too, it lists the version as `too few disks`
until they are salvaged.

**Test:** `second_salvage_removes_a_salvaged_version_whose_deletion_the_survivors_missed` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
`later_removal_of_a_restored_version_is_found_in_a_page` fails if the pages of the change log are ignored.
