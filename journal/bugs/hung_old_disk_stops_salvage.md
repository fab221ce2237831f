# One old disk with hung reads stopped a salvage

- **Found by** the fourth operator tester, a model.
- **Symptom.** A salvage of 60 MB took 182 s instead of 3 s, although 8 other disks were intact.
- **Cause.** Each window of 32 MiB waited up to a minute for every disk, and each manifest or directory up to 10 minutes.
- **Fix.** Salvage waits 5 s for what it can get elsewhere. For the rest of that step, which lasts 10 s, it reads a straggler only for blocks that the others lack.
  A hung label or database still delays or fails the command.
- **Cost.** A survivor that is this slow gets its shard rebuilt instead of linked, which takes space.
- **Test.** `salvage_does_not_wait_for_hung_reads_that_it_does_not_need` in the cluster tests' `salvage_damage.rs`.
