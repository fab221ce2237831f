# A GET returned the bytes of two wrong shards

- **Found by** the seventh tester of the fixes, a model.
- **Symptom.** Two data shards had a wrong byte at one offset, and valid block checksums. About a fifth of the GETs and ranged copies succeeded with wrong bytes.
- **Cause.** The cross-checksums failed, as they also do for data from before 0.3.0. The read then accepted any 9 shards that agreed, and the two errors cancelled in one parity shard.
- **Fix.** Such a read compares all shards that answer in time. It needs 11 that agree, or matching cross-checksums, or else the digest of the whole part.
  Telling the two formats apart would have protected only the newer one.
- **Cost.** For data from before 0.3.0, a window without its own CRC reads 12 shards instead of 9. With 2 disks dead or slow instead of 4, each node reads such a part twice. Other reads are unchanged.
- **Test.** `errors_that_cancel_in_the_only_spare_shard_are_not_served` in `integrity.rs`.
