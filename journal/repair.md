# Repair

Unless stated otherwise, figures are from `barrow bench scenario NAME` on an 8-core virtual machine,
with 12 nodes on tmpfs and bandwidth capped by `barrow fault`. Each variant changed one constant or
condition in the code.

## Who repairs

Repair must survive restarts, rebuild each shard once, and cost nothing when all is well.

| Option | Assessment |
|---|---|
| A queue filled by the gateway that saw a shard fail | It is lost with the gateway, and a replaced disk fills no queue. Not built |
| One elected member per set compares 12 inventories | It needs an election, and moves every inventory over the network on each pass. Not built |
| **Each disk compares its own registers with its own files** | Catch-up already gives it the list of objects. A healthy disk's repair sends nothing, and only it decides that it needs a shard |

A disk keeps in memory only the objects that lack holders. Status merges those 12 lists, so one
structure drives repair, its order, and the count of objects by live holders.

## Several disks at once

If each disk rebuilds only its own shard, four replaced disks read the same 8 shards four times. The
8 survivors then limit each to 25% of its bandwidth (computed), just when one more failure loses
data. Now the member that reaches a part first claims the other members' shards of it, and writes
them all from one set of reads.

| `repair-four-disks` | % of each disk's bandwidth, 3 runs |
|---|---|
| Claims, with peers surveyed once per 20 s round | 46, 47, 48 |
| **Claims, with the survey refreshed during the round** | 80, 81, 81 |

We had assumed that disks replaced together start together. They catch up a second apart, so the
first ones saw the others as dead for a whole round. The scenario's repair lasts only 25 s; we
attribute the remaining gap to its unshared first seconds and its last round, and did not isolate it.

## Repair's share at peak

Each disk gives repair a weight against 28 for client writes. `repair-peak` replaces a disk at four
times the admitted load.

| Weight | Client goodput, % of before | Repair, % of the disk's bandwidth |
|---|---|---|
| 1 | 96.7 | 3.9 |
| **4** | 89.6, 89.9 | 11.4, 11.8 |
| 28 | 80.1 | 26.5 |

Equal weights just meet the target of 80% and leave nothing for reads or a second fault. We chose 4.

## Concurrency

With one shard in flight per object, `repair-idle` reaches 84% of the disk's bandwidth; with six,
94%. For 3 KiB shards, 32 in flight refilled `many-shards` in 48 s against 56 s (one run each, on a
machine whose runs vary by more than that), which does not pay for five times the buffers.

## Repair onto a slow disk

A disk at 1 MB/s misses every master, so it always has work, and each megabyte that it writes takes
8 from the disks that clients saturate. `tools/rig/run.py --profile trickle --disk-mb-s 20` with two
masters per client has a roofline of 160 MB/s:

| Policy | Goodput in MB/s, 3 alternating runs |
|---|---|
| Repair at once | 152.2, 153.2, 154.0 |
| **Defer while clients are active, unless the object has 9 or fewer holders** | 156.9, 157.4, 157.6 |

Repairing at once cost 2.7% and restored only 2 to 4 of the 24 masters during the run. The price of
deferring is that objects keep 11 holders until the disk recovers, is replaced, or the set is idle.

## Mistakes

- To keep polling cheap, status cached the whole summary of a set with 50,000 objects. It then
  exited with 0 half a second after a node was killed. Only the object count is cached now.
- A corrupt shard was first going to be deleted. Five shards of a part that each have one bad block
  in different stripes are recoverable, and deleting them is not. They are renamed instead.
- Refilling a disk with one-part objects is bound by one register change per object, about as many
  per second as PutObject manages. Batching changes across registers would help; masters do not need it.
