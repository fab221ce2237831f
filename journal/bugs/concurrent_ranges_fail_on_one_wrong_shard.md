# Concurrent ranges got 500 for a wrong shard that was located

- **Found by** the tenth tester of the fixes, a model. [Another fix](get_serves_wrong_bytes.md) had exposed it with 10 shards.
- **Symptom.** Objects of 0.2.0 had one wrong shard, and 2 nodes were down. Up to 11 of 384 overlapping range GETs got 500.
- **Cause.** A reader that had excluded the wrong shard joined another reader's check of the whole part, which still used it.
- **Fix.** Such a reader accepts a mismatch only from a check that it has started.
- **Test.** `concurrent_ranges_avoid_a_wrong_shard_among_ten_old_ones` in `integrity.rs`.
