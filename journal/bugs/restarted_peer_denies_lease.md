# A restarted disk denied a lease, so a running GET lost files

- **Found by** a tester of the fixes, a model.
- **Symptom.** A gateway did not reach one of 3 nodes, and another node restarted. The unreachable node deleted its 4 shards of an overwritten object, and the download broke at the next fault.
- **Cause.** Leases are in memory. A restarted disk answered [`CheckLease`](get_loses_files_after_two_partitions.md) with "no lease" before the reader's next renewal.
- **Fix.** For one grace period after its opening, a disk answers that it has a lease. The caller then asks again each second, whereas an error would leave the files to the next sweep.
- **Cost.** A restart delays the deletions of other disks by up to `garbage.grace_period`.
- **Tests.** `download_survives_an_overwrite_and_a_restart_of_disks_that_have_its_leases` in the simulation's `scheduled/reads.rs`.
