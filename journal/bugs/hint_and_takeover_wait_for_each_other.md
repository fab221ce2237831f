# A set without a write quorum got no hints, although a takeover waited for one

**Found** by the tester of the core, a model. Its script is `hint_and_takeover_wait_for_each_other.py`.

**Symptom.** A disk missed one part and returned, and 4 other disks died before it had the hint. No spare took over, because that part had only 7 live shards.

**Cause.** A delivery read the upload's register with the rule for deleting files, which needs 9 disks. So gateways offered no hints with 8.

**Fix.** It reads with 8. The answer only decides whether to send or discard a hint: a needless shard is garbage, and a discarded hint costs a rebuild.

**Cost.** None. A stopping gateway also waits for its hints of such a set.

**Test.** `hint_becomes_the_eighth_shard_of_a_set_without_a_write_quorum`.
