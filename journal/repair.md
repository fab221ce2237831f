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

## The rules in 0.2.0

### How damage is found

| Damage | Found by | When |
|---|---|---|
| A disk missed an upload because it was dead, slow or cut off | The change to the key's register | About 3 s after the disk learns of it |
| A disk was emptied, replaced or rolled back | Catch-up, then an inventory pass | When it is opened |
| Files were lost before the object was published | The disk, when a record first names it as a holder | About 1 s after it learns of the record, or at the next status |
| A disk without a label came from another slot | The footers of its shards | Before it reuses them or adds to them |
| A missing or truncated shard; a missing or corrupt manifest | Inventory pass | Every `repair.inventory_interval` (30 s), or 200 times the duration of a pass if that is longer |
| Flipped bits, a swapped shard, a bad sector | Scrub, `verify`, or any read of that block | Once per `scrub.interval` (14 days) |
| A wrong shard with valid checksums | The part's MD5 | `verify`, or a rebuild that reads the shard |
| A corrupt register database | Page checksums on opening, on every read and in scrub | It is set aside, and the disk catches up as a blank one |

Bytes that fail their checksum are never served: the reader verifies each block and decodes around a bad one. A
corrupt shard is renamed, not removed, until its replacement is committed, because its other blocks
may be needed if more shards of the part are damaged.

### Long passes

A pass over a full hard disk takes many minutes. After 15 s or 100,000 shards, a pass therefore
compares only the names of the shards with the manifest, and leaves their sizes to scrub. It also
rests for 15 times the duration of each check, of which 4 run at once.

A disk that has just been opened counts in status after those 15 s, if the pass has found no new
damage by then. It first reads every register, and checks the files of two kinds of objects: those
whose record it copied in catch-up, as after a rollback, and those in its `damage` file, which failed
a check before the restart. It then knows as much as it did before. A file that was deleted while the
node was down is found when the pass reaches it.

### How it is repaired

Each disk repairs itself. Its copy of the set's registers names every object that it should hold,
so the work follows from durable state and resumes after a restart, and no two nodes rebuild the
same shard. Only objects that lack holders take memory.

1. The disk asks its 11 peers what they lack, and orders its own work by the fewest live holders.
   It does so again every 20 s.
2. It checks the shards that it has.
   For each missing shard it reads 8 others, and writes its own and that of every peer that also
   lacks the part. A shard that a gateway or a peer is still writing is left alone.
3. It stores the manifest, and adds itself to the holders in the key's register.

An object that cannot be repaired is retried after 1 s, doubling to 30 s, and delays no other.

Repair uses all the bandwidth that clients leave, and 12% of each disk that client writes saturate.
While clients are active, a disk runs one read for repair at a time, and a disk that is excluded as slow repairs only objects with 9 or fewer live
holders; it does the rest when it recovers or the set is idle.

Repair never moves a shard to another disk. The objects of a dead disk keep 11 holders until that
disk works again or is replaced.

## Figures of 0.1.0

Each figure comes from `barrow bench scenario --dir /dev/shm NAME`, which runs 12 nodes with one disk
each on one machine and verifies every byte afterwards. Disks are tmpfs with limits set by
`barrow fault`, so seek time is not included. Ranges cover three runs unless stated otherwise.

### Repair and scrub

Hardware: an 8-core AMD EPYC virtual machine.

| Scenario | Figure | Measured | Target |
|---|---|---|---|
| `repair-idle`: one disk of 25 MB/s replaced | Time until the first shard is rebuilt | 0.4-0.8 s | 5 s |
| | Refill rate, start-up included | 94-96% of the disk | 80% |
| | `barrow admin scrub` | 95% of each disk | |
| `repair-four-disks` | Refill rate of each disk, start-up included | 81-83% | 80% |
| `repair-peak`: one disk of 10 MB/s replaced at peak | Client goodput | 89-91% of before | 80% |
| | Refill rate | 12-13% of the disk | 10% |

Extrapolated, refilling 20 TB onto a disk that sustains 118 MB/s of shards takes 2 days when idle,
and 16 days if clients saturate its set throughout.

### 100,000 shards on each disk

The same machine, with parts of 24 KiB and uncapped disks. Its 8 cores, shared by all 12 nodes, set
the limit.

| Figure | `many-shards`: 100 objects (2 runs) | `many-objects`: 100,000 objects (1 run) |
|---|---|---|
| From starting a killed node until its disk serves | 0.5 s | 0.5 s |
| Until its inventory pass has finished | 0.5 s | 11 s |
| `barrow admin status` | 0.01 s | 0.01 s |
| Scrub of all 12 disks | 23 s | 54 s |
| Refill of a replaced disk | 55-59 s | 209 s |
| CPU of an idle node in the 30 s after the load | 6% of a core | 0.8% |

An inventory pass of `many-shards` takes about 1.2 CPU seconds, and dominates a 30 s window that
contains one. Between passes a node uses 0.2% of a core. On a hard disk with a cold cache the pass
takes longer; the disk serves meanwhile.

### Hard-disk model

`hard-disks` uploads 64 MiB parts to disks of 180 MB/s that each fsync occupies for 10 ms. A shard
needs 47 ms of transfer and two fsyncs, which allows 126 MB/s unless commits share an fsync.

| Hardware | Shards per disk | Target |
|---|---|---|
| 16 vCPUs of an AMD EPYC virtual machine | 118-120 MB/s | 110 MB/s |
