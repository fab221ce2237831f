# A key that was written after the reset makes salvage wait for a hung listing

- **Found by** a fix tester, a model.
- **Symptom.** Beside a ninth old disk whose listing hangs, nothing was restored in 90 s.
- **Cause.** `has_shards` stops waiting only once an old disk has a shard, and none has one of a new version.
- **Fix.** Not attempted. Omit that disk.
- **Test.** Only the tester's script of this name.
