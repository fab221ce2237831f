# `delete-lost` and `erase-retired` ignored the silent target of an interrupted drain

- **Found by** a tester, a model. Script: `delete_lost_ignores_silent_drain_copy`.
- **Symptom.** After a reset during a drain, 7 survivors and the target had 8 shards. While the target failed or hung, the commands destroyed 6 of 6
  restorable objects.
- **Cause.** The reset had ended the drain, so the target was a spare without a member, and the search dropped every silent disk without one. It also
  omitted the spares of nodes that had joined since the searching node started, and a target whose position had been given up before its disk was
  replaced.
- **Fix.** In a set that has been reset, a silent spare may have any file. `drain` gives it up until it answers again. The
  [decision](../former-disks.md#silent-spares) has the options.
- **Cost.** After a reset, a dead spare must be replaced or drained before anything is deleted. The move record has a new optional field, and moves a
  new cause.
- **Test.** `silent_copy_of_an_interrupted_drain_counts_until_a_drain_gives_it_up` in the simulation's `former_disks.rs`.
