# One hung directory on a spare disk stalled a salvage

- **Found by** the fifth operator tester, a model.
- **Symptom.** Beside 8 intact old disks, a ninth never listed one object's directory. Nothing was restored after 240 s.
- **Cause.** The first [fix for slow disks](salvage_omits_slow_disk_that_it_needs.md) waited up to 10 minutes for every listing.
- **Fix.** Salvage waits 5 s once 8 disks have the files. It waits longer only if the version fails without the others.
- **Test.** `salvage_does_not_wait_for_a_hung_listing_that_it_does_not_need` in the cluster tests' `salvage_damage.rs`.
