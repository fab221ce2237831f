# Slow bodies took all memory of the disks

- **Found by** a tester of 0.5.0, a model. Script: `slow_bodies_take_all_disk_memory`, also with `--dense`.
- **Symptom.** Beside about 300 parts that arrived at 1 KiB/s, a fast client's master failed with "set 3 has 6 usable disks". No slow body was evicted.
- **Cause.** A shard reserved up to 2 MiB when its stream opened. The gateways together have permits for more bodies than a disk has memory, and only a lack of permits evicts.
- **Fix.** A stream without a frame for 1 s gives up its reservation. If the disk is short of memory, it also writes its buffer. When data arrives again and there is no memory, it writes each frame at once.
- **Rejected.** Ending the slow streams fails uploads that would finish. Reserving only what has arrived does not help against bodies that stall near their end.
- **Cost.** While memory is short, slow bodies cause small writes, and each can exceed the budget by one frame of 256 KiB per disk.
- **Tests.** `stalled_bodies_leave_the_memory_of_the_disks_to_others` in `s3_api/limits.rs`, and `idle_writer_frees_its_memory_and_finishes_without_any` in `crates/disk`.
