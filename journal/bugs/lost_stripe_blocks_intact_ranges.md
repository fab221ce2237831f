# One unreadable stripe blocks the intact ranges of an old part (open)

- **Found by** the tenth tester of the fixes, a model. It is a cost of [another fix](get_serves_wrong_bytes.md), and took 4 absent disks before that.
- **Symptom.** An object of 0.2.0 has 3 bad blocks in one stripe, and 2 disks are down. Ranges in the other stripes of that part get 503.
- **Cause.** Without cross-checksums or 11 shards, a read needs the digest of the whole part.
- **Why it stays.** The 10 blocks of a stripe also agree if 3 of them are wrong, and nothing else that is readable depends on them. Serving them risks wrong bytes to avoid a 503.
- **Test.** `intact_range_of_ten_old_shards_is_served_beside_an_unreadable_stripe` is expected to fail.
