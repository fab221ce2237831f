# The replacement of a disk that hung during parts was never rebuilt

- **Found by** the disks developer, a model, by reading, and shown on XFS over a device that hangs.
- **Symptom.** The new disk served, but had none of its 69 shards after a minute.
- **Cause.** A replacement got a new I/O queue only if closing the old disk hung, and closing waits only for the registers. Hung shard writes kept the queue's data slots.
- **Fix.** The slot also gets a new queue if any job of the old disk runs for 3 s after the replacement.
  The test then still failed once. By reading, the disk had closed itself before the replacement was noticed, so the slot now compares with the directory of its queue.
- **Test.** `replacement_is_rebuilt_while_only_shards_hang_on_the_old_disk`.
