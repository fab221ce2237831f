# Full disks

## Problem

Only shards respected the reserve. On full disks of 64 MiB, 303 more objects of 12,000 bytes made all
12 register databases fail. GET and DELETE then got 503, also after a restart. Separately, a set with
three full disks went on accepting masters with 9 holders.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Verdict |
|---|---|
| Disks refuse accepts that grow a register | The refusal of an accept has an unknown outcome, and the prepare before it has already created a register for good |
| Disks refuse prepares of new registers | Disks with space keep the promise, and anti-entropy copies it to the full ones |
| A reserve that covers one doubling of the database | A set would be full with half of its space unused |
| **The gateway asks the disks, and tries the change on a value that it has read** | Chosen. A refused request writes nothing |

The question is one round without I/O, and a set with 1 GiB to spare is asked once a second. A set
with one full disk stays open, so that disk also refuses growth itself, near the end of its reserve.

redb doubles its file, and preallocating all of that could take the whole reserve at once. The new
part now stays sparse when space is short.

## What failed

- Stopping at the first 11 answers cached "ample" when the twelfth disk was the second small one.
- Counting only full disks let a large PutObject through with 10 holders: a disk that refuses a shard
  removes the partial file, and is no longer full. Keeping it full until the whole shard fits would
  let one oversized object close an empty set. The publication now checks the room of the disks that
  are not holders.

## Results

One run each, on 12 tmpfs disks of 32 MiB with 48 clients. All nodes were killed after the refusals.

| Filled with | Accepted before 507 | GET and DELETE after the restart |
|---|---|---|
| Objects of 12,000 bytes | 1,780 | Succeed |
| Masters, then deletions of absent keys | 4,952 | Succeed |

## The rules in 0.2.0

A PutObject also fails if two disks had no room for its shards. The register database keeps 512 KiB
allocated beyond its end, in case another program fills the file system. It reuses the space of
deleted inline objects, but rarely returns it to the file system.

## A label that cannot be updated

In one seed, the disks filled up during an upgrade, and their nodes restarted. An opening wrote the node's newer cluster version into
the label, found no free block, and failed, so the sets lost their read quorum. Such a disk now opens with its stored label, and the
`cluster-version` worker repeats the update, as it does for a disk that was open all along.
