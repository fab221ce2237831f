# Review of group commit and recovery

A model that wrote none of this code read `crates/disk` and a replica's catch-up against the promises.
It found six defects. It fixed five, and none of the six loses an acknowledged object by itself.

## What was promised

| Promise | Read in |
|---|---|
| P1, P3: a disk reports a shard, marker or manifest only once it is durable; one failed fsync fails its group | `disk/uploads` |
| P9: a register reply is durable; a corrupt page is never served; a disk catches up before it votes, and stays blank until then | `registers`, `replica/catch_up` |
| P4: 8 disks serve an object after a restart; a power failure needs no operator | `replica/catch_up`, `slot.rs` |
| Unmounted, foreign and locked disks are not written; disks of 0.1.0 open; a full set starts | `disk/opening`, `volume`, `space.rs` |

## Defects

| Interleaving | Severity | Fix | Test |
|---|---|---|---|
| The directory of an open upload is unreadable on one disk. Its catch-up fails for good. With 8 disks left, the other 7 need its inventory, so every object gets 503. A full file system that refuses a marker does the same to its own disk | Medium | The upload stays deferred, and status degraded | `catch_up::unreadable_directory_…` |
| A disk is unmounted lazily, as the runbook says, or another takes its path. Until the next check, failed registers are recreated in that directory, and shards are committed, discarded and deleted there | Medium | Every change and directory fsync compares the root's inode with the locked one | `failed_registers_are_not_reopened_…`, `disk_that_takes_the_path_…` |
| A disk is unmounted between its inspection and its opening. The bare mount point opens as blank, with the old incarnation | Low | The contents must be the same under the lock | `disk_that_is_unmounted_after_its_inspection_…` |
| A directory fsync hangs, the disk is reopened and acknowledges the same shard, and the fsync fails. The old job removes the shard | Low | A closed opening removes nothing | `late_failure_of_an_earlier_opening_…` |
| A corrupt shard is renamed without an fsync, and a power loss restores it until the next scrub. A wrong shard was renamed before it was truncated | Low | Truncate, rename, fsync | `discarding_a_shard_fsyncs_…`, `wrong_shard_is_unreadable_…` |
| A file system has no free block when its label must be rewritten, as in an upgrade. The disk is `failed` until it has one | Low | Fixed in the second review | |

The tests failed on the earlier code, except two: the third defect's needs the new parameter, and
that of the wrong shard needs the new fsync as its point of failure. Only the first defect runs on a
cluster. The others need a window of microseconds or one blocked call, so they use one real directory.

| Option | Why not, or why |
|---|---|
| Resolve every path from the locked descriptor | It has no window at all, but the periodic check must still see the path. The comparison leaves the time between two system calls, and costs one `stat` per change, which was not measured |
| Closing a disk waits for its jobs | A dead device would block its replacement |
| Overwrite the label in place on a full disk | A torn label makes the disk blank |

## Ruled out, by reading

- A file joins a group only after its last write, and each file gets its own fsync through the handle
  that wrote it. There is no `syncfs`, and no other caller can consume its error.
- A kill between a rename and its fsync: the first listing of each opening fsyncs. Only status reads
  unsynced names, and a power loss is followed by an inventory pass. Repair stores the manifest again.
- A kill between a log append or a checkpoint and its fsync: opening commits and truncates before it answers.
- A failed fsync of the log is repeated together with its write. One of the database ends the vote,
  and the next opening drops the page cache.
- A torn frame, a crash between checkpoint and truncation, an old log beside a blank database: replay
  only moves forward, and the blank flag is not in the log.
- A cached register against a checkpoint, and digests against a stored start: both are updated before any reply.
- Deletion against a commit: both hold the directory's lock, and the sweep finds a late shard.
- A crash between catch-up and the label: the disk is blank again, with a new incarnation.

## Left

- A failed fsync of a parent directory, or of entries from an earlier opening, is repeated by the next
  caller. That is safe on ext4 and XFS, where a failed journal write stops the file system. The
  simulation loses no entries in a failed directory fsync, so it could not show otherwise.
- A read error in `scrub`, `activity`, `damage` or a register file keeps the whole disk `failed`.
- Reads still follow the path for up to a second after a swap. Block checksums name the shard index.

## Second review

Another model read the same code, with the listing of register versions that skips the checkpoint.
It found one new defect, of medium severity, and fixed the one that was left. Neither loses data.
Both ran on 12 nodes with 20 objects of 0.1.0, each disk a tmpfs of 24 MiB that another program filled.

| Interleaving | Before | After |
|---|---|---|
| No free block, or neither a block nor an inode, at the upgrade | The first GET got 503 | 20 objects read and deleted |
| New: a checkpoint truncates the log, which frees its preallocated blocks. A program that keeps writing takes them before `fallocate` does, and the next append ends the disk's vote | All 12 logs lost their blocks, all 12 databases failed, and the second DELETE got 507 | The logs lose their blocks, no database fails, and 20 objects are deleted |

The label now takes the log's preallocated blocks and the previous token's inode. A batch that the
log has no space for becomes a checkpoint. `disk_without_a_free_block_…` fails without either change
to the blocks. It uses the injected capacity, because a mount needs privileges, and that has no inodes.

| Option | Why not |
|---|---|
| Append the new label to the old file, which is read from its end | The last block may have no room for a cluster map |
| Serve with the old label | 0.1.0 would open a disk that has newer records |
| Zero the log instead of truncating it | It adds a write to every checkpoint, and a torn one can leave an inline object that looks like a frame |

Ruled out by reading: a listing that races with a checkpoint returns versions at least as new as at
its start, and a page that the log extends is cut at a key that redb's rows have reached.

Left, by reading only:

- A program that keeps writing can also take the blocks that are freed for the label, or that redb
  frees when it shrinks. On ext4, blocks that root has used beyond the users' limit have that effect too.
- A running disk does not take the log's blocks for its label, because the log is in use. A later
  rolling upgrade therefore raises the cluster version only once that disk has a free block.

Of four changed tests, `a_client_without_the_secret_gets_no_reply` had become weaker: its call was shorter
than the checksummed prefix, so no server could answer it. It now fails if the server accepts its own proof.
RFC 9325, section 4.4, says SHOULD of the record limit, as the TLS 1.2 tests assume.

## Third review

A third model read the same code, with the checkpoint that replaces a log append and the file `checked`.
It found two new defects, both on full disks. Neither loses data.

| Interleaving | Severity | Fix | Test |
|---|---|---|---|
| redb doubles its file while space is short, so the new part is sparse. Another program takes the last block. The preallocated blocks lie beyond the end, the next checkpoint writes into a hole, and so does the replay at every opening | Medium | A write that finds no space frees those blocks and is repeated. The database preallocates up to 8 MiB | `sparse_register_database_…` |
| A full disk finds damage and cannot store its damage record, but keeps `checked`. After a reopening, status counted 601 objects with 12 holders instead of 600 | Low | A failed store removes `checked` | `full_disk_does_not_count_…` |

Both tests fail without their fix. The injected capacity had hidden the first defect, because it let
preallocated blocks pay for holes. These runs used 12 nodes on tmpfs disks of 32 MiB. Each stored small
objects, filled the disks with another file, deleted half of the objects, restarted, and read and deleted the rest.

| Objects | Before | Blocks freed for holes | Also the larger preallocation |
|---|---|---|---|
| 300 of 12,000 bytes | Every DELETE and later GET got 503 | No error | No error |
| 2,000 of 1,000 bytes | 15 deleted, then 503 | No error | No error for the 1,379 that were stored in time |
| 1,200 of 200 bytes | No error, but 32 database failures | 63 deleted, then 503: the 512 KiB were used up | No error or failure in 3 runs |

The larger preallocation has no automatic test, and its cost was not measured. Allocating the holes that
redb will use next was rejected, because its allocator does not fill the file in order.

Left: registers that outgrow their preallocated blocks on a disk without a free block still take it
out of service, reads included, because opening needs a checkpoint. A program that keeps writing can
take the freed blocks first. Serving from the replayed log without a checkpoint would keep the reads.

Ruled out by reading: a frame that reached the log before `ENOSPC` is replayed only forward, whether or
not its checkpoint committed. A power loss between freeing the log's blocks and renaming the label leaves
the old label and every frame. A failed fsync after removing `checked` is repeated before the first vote.

`a_client_without_the_secret_gets_no_reply` is as strict as it claims: it fails if the server accepts its own proof.
