# `drain --wait` released a disk before anything was copied

- **Found by** a tester, a model, with `drain_wait_exits_before_the_copy`.
- **Symptom.** With an id such as `node3/disk00`, the command exited with 0 after 0.1 s.
- **Cause.** The node parsed the number, but the command compared the text with the ids in status, and so found no work.
- **Fix.** The command converts each id to its canonical form first.
- **Cost.** None.
- **Tests.** `drain_copies_each_shard_once_and_rebuilds_none` in `cluster/spares/drains.rs` names its disk that way.
