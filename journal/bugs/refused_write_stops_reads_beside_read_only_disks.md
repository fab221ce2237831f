# A refused change stopped the reads of its key beside a read-only disk

- **Found by** a tester of the fixes, a model, by reading. Only the simulation has shown it: the tester's refused DELETE and Abort did not.
- **Symptom.** With 7 writable disks and a read-only one, a change of a key failed. Reads of its record then failed too.
- **Cause.** The failed round raised the promises. A disk that had the record as a copy then abstained, and a write-back needs 8 disks that can write.
- **Fix.** A copy at the promised ballot already voted, because it equals an accept request that has arrived late. It now loses `is_copied` when the promise
  rises, which leaves exactly the state of a disk that had accepted that request. No format changes. Repair also reads the flag, but any accepted
  write-back clears it too, and each copy has its files checked when it is stored.
- **Tests.** `failed_change_leaves_a_key_readable_from_seven_disks_and_a_read_only_one`, and the model check `copies_of_a_minority_proposal_do_not_satisfy_a_read`.

## What remains

A disk that takes its copy after the failed round still abstains. The reader then sees 7 votes and one copy of a value V, all below a higher promise.
If V was acknowledged, any other answer is wrong. But the same states also follow from this history:

1. V reaches only 7 disks, and 4 of them are exchanged for older copies of themselves, which catch up from peers without V.
2. Those 4 and the 5 others promise a later round. It proposes W, which lacks V, and reaches one disk.
3. The 4 original disks return, and merge that promise. One of the 5 copies V, and the other 4, including the one with W, become unreachable.

The next round that reaches W commits it, so a read of V would disappear. Only 503 is right in both histories.
`copy_that_follows_a_failed_change_counts_beside_a_read_only_disk` is expected to fail.
