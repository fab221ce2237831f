# Salvage omits a slow disk that it needs

- **Found by** the fix tester, a model.
- **Symptom.** With 9 old disks, of which one had a corrupt block and another took 7 s to list a directory, every salvage failed.
- **Cause.** The [fix for hung disks](hung_old_disk_stops_salvage.md) stopped waiting for listings once 8 disks had the files, before any block was read.
- **Fix.** A version that fails without a slow listing is tried again with every listing. Always waiting [stalled the command](hung_listing_stalls_salvage.md).
- **Test.** `salvage_waits_for_a_slow_listing_of_a_disk_that_it_needs` in the cluster tests' `salvage_damage.rs`.
