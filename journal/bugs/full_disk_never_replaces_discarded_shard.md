# A full disk never replaced a discarded shard

- **Found by** the fourth history tester, a model, by reading.
- **Symptom.** After a bad block or transient read errors, a master on a full set kept fewer holders, although the discarded file still took the space.
- **Cause.** A full disk refused every rebuild.
- **Fix.** The replacement of a discarded file may use 2/3 of the reserve. With 1 GiB, that fits the shard of the largest part. Its commit frees the old file.
- **Test.** `full_disks_replace_their_discarded_shards` in the cluster tests' `full_disks.rs`.
