# A refused change stops the reads of its key beside a read-only disk

- **Found by** a tester of the fixes, a model, by reading. Only the simulation has shown it: the tester's refused DELETE and Abort did not.
- **Symptom.** With 7 writable disks and a read-only one, a change of a key failed. Reads of its record then failed too.
- **Cause.** The failed round raised the promises. A disk that had the record as a copy then abstained, and a write-back needs 8 disks that can write.
- **Failed attempt.** A copy at the promised ballot lost `is_copied` when the promise rose, and so kept its vote. The model checks and 3,000 seeds passed.
  But a blank disk merges its peers one at a time, so it then voted for a ballot that its predecessor had promised to reject. Another tester of the
  fixes, a model, made GETs return a write that only 3 disks had accepted, and that later disappeared (`replaced_disks_vote_for_superseded_write.py`). The change is undone.
- **Tests.** `failed_change_leaves_a_key_readable_from_seven_disks_and_a_read_only_one` is expected to fail.
  `copy_below_a_promise_has_no_vote_in_reads_or_in_the_index` requires the abstention after such a merge. The attempt had changed it, and it is restored.

## Why a copy must abstain

A disk that takes its copy after the failed round abstains too. The reader then sees 7 votes and one copy of a value V, all below a higher promise.
If V was acknowledged, any other answer is wrong. But the same states also follow from this history:

1. V reaches only 7 disks, and 4 of them are exchanged for older copies of themselves, which catch up from peers without V.
2. Those 4 and the 5 others promise a later round. It proposes W, which lacks V, and reaches one disk.
3. The 4 original disks return, and merge that promise. One of the 5 copies V, and the other 4, including the one with W, become unreachable.

The next round that reaches W commits it, so a read of V would disappear. Only 503 is right in both histories.
`copy_that_follows_a_failed_change_counts_beside_a_read_only_disk` is expected to fail.
