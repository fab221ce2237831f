# After a power failure, status called an unacknowledged part lost

**Found by** reading ([interrupted-parts.md](../interrupted-parts.md)), and reproduced by the tester of known bugs, a model.

**How it showed.** All nodes were killed while a part was on 7 disks. Status exited with 2 until it was sent again.

**Cause.** A first attempt won with 5 commits, so it had the same files as an acknowledged part that had lost 2 of 9.

**Fix.** From cluster version 4 on, a first attempt wins by markers, as a replacement does. Only a durable record between the ninth
commit and the acknowledgement can tell the two cases apart. Trusting disks that seem unchanged, or omitting the marker's fsync,
would hide real losses.

**Cost.** A round trip per part, and an empty file on each disk until Complete. On a disk that groups its fsyncs, the marker waits up to 1 s
for the next group. These are single runs of development builds on a busy machine, with 8 masters of 50 parts of 2 MiB and
`barrow fault set --bandwidth 2MB --sync-time 30ms`. That fault charges every fsync in full, unlike a journalling file system.

| Parts in flight | Before, MB/s | After, MB/s |
|---|---|---|
| 128 | 8.18 | 7.33 |
| 32 | 7.80 | 6.41 |

**Test.** `part_that_a_power_failure_has_interrupted_is_neither_listed_nor_at_risk`. It replaces the test of refusals, which only
cluster version 3 stores. Their model check remains.
