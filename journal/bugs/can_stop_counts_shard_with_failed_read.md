# `can-stop` counted a shard whose failed read awaited its check

**Found** by a review, and reproduced by the tester of known bugs, a model.

**Symptom.** With two nodes down and a corrupt block under check, `can-stop` promised 9 holders where 8 intact ones would remain.
`at-risk`, the counts of status and the metrics counted the shard too.

**Cause.** A pending check only marked the disk as `checking`, which the reports tolerated.

**Fix.** Every report first asks the members for their suspected files (`suspects.rs`), and counts none of them. The order matters: a check
that ends later is in that list, and one that has ended is in the queues. Only the affected objects and uploads lose a holder, so
nothing waits. An earlier attempt excluded the whole disk and waited, and was withdrawn. A disk of an older release cannot name the files,
so it does not count while it has any check pending.

**Cost.** One more call per member and report, `repair.list_suspected_files`, which is answered from memory.

**Tests.** `can_stop_counts_no_shard_whose_failed_read_awaits_its_check` is the withdrawn test, with a slow drive added, because a check that
ends within the command has rightly found the shard intact. It is in `scheduled/holder_counts.rs`, beside one for status and `at-risk`.
