# Open uploads regained no shard at peak

**Found** by the load tester, a model.

**Symptom.** After a disk had been out for 40 s, no shard of 8 open masters was rebuilt in 2 minutes.

**Cause.** At saturation, backfill postponed every part with over 9 shards, unless the set lacked at most 32.

**Fix.** The postponement is deleted, so uploads get the same I/O class and share as objects. With disks of 400 kB/s and parts of
128 KiB, 74 shards were rebuilt in 125 s instead of none. That restored none of the 8 uploads in that time: repair beside clients
makes one read at a time per disk, and on such slow disks each waits over 1 s.

**Cost.** Ingest in that single pair of runs was 78% of the disks' bandwidth instead of 80%.

**Test.** `many_parts_regain_their_twelfth_shard_while_clients_saturate_the_disks` in `tests/cluster/open_uploads.rs`.
