# One unreadable stripe blocks the intact ranges of an old part (open)

- **Found by** the tenth tester of the fixes, a model. It is a cost of [another fix](get_serves_wrong_bytes.md), and took 4 absent disks before that.
- **Symptom.** An object of 0.2.0 has 3 bad blocks in one stripe, and 2 disks are down. Ranges in the other stripes of that part get 503.
- **Cause.** Without cross-checksums or 11 shards, a read needs the digest of the whole part.
- **Why no fix is safe.** Let A be the 3 disks with the bad blocks, and B the 7 other reachable ones.
  1. Any 8 blocks determine a stripe. So for the requested stripe there are other data that give the same 7 blocks on B, and different ones on A.
  2. Suppose that A has those blocks, with valid checksums. These are 3 wrong shards on the disks that are damaged anyway, which the fault model tolerates.
  3. All 10 blocks agree, and the old format has no cross-checksums. The part's CRC and MD5 also cover the stripe with 7 blocks, in which
     a whole block is unknown. Some value of it gives any CRC, and the MD5 cannot be computed without it.
  4. A reader therefore cannot tell this state from one in which the other data were uploaded and the range is intact. If it serves the range in one, it serves wrong bytes in the other.

  The range is served again once an eleventh disk answers.
- **Tests.** `intact_range_of_ten_old_shards_is_served_beside_an_unreadable_stripe` is expected to fail.
  `three_wrong_shards_that_agree_with_seven_old_ones_are_not_served` in `integrity.rs` builds the state of step 2.
