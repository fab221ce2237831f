# Open uploads regained no shard at peak

**Found** by the load tester, a model.

**Symptom.** After a disk had been out for 40 s, no shard of 8 open masters was rebuilt in 2 minutes.

**Causes.**

- At saturation, backfill postponed every part with over 9 shards, unless the set lacked at most 32.
- Beside clients, a disk ran one read for repair at a time. Each waits for the scheduler's window, which holds 32 small shards. So repair of
  small parts got 3% of the disk instead of 12%, for objects too.

**Fix.** The postponement is deleted, so uploads get the same I/O class as objects. A disk runs up to 1 MiB of repair's reads at a time, and at most 8.
Reads of 1 MiB, as for parts of 8 MiB or more, still run one at a time.

These are single runs of the tester's script, with disks of 400 kB/s and parts of 128 KiB:

| Build | Rebuilt shards per second | Share of the returned disk's shard writes | Ingest, of the disks' bandwidth |
|---|---|---|---|
| 0.3.0 | 0 | 0 | 80% |
| Without the postponement | 0.6 | 3% | 78% |
| **Also with the limit in bytes** | 2.2 | 11% | 72% |
| Also with 16 or 32 parts at a time instead of 8; not kept | 2.2 | 11% | 73% |

All 8 uploads had 12 holders again after 433 s, with 905 rebuilt shards.

**The script's limit.** It expects that within 120 s, which no share of 12% can meet: the disk has missed 40 s of writes, and so needs at least
40 s / 0.125 = 320 s. It passes with `duration=440`, where the earlier builds would have rebuilt under a third of the shards.
120 s would take a third of the disk from clients.

**Objects have the same share.** With `parts=30`, the masters complete during the outage. In one run each, 395 of their shards were rebuilt in 205 s, and 417 of open uploads in 208 s.
The objects were still degraded after 120 s too.

**Tests.** `many_parts_regain_their_twelfth_shard_while_clients_saturate_the_disks` and `small_repair_reads_beside_clients_are_limited_by_bytes`.
