# Watches and findings

## Problem

A node kept one inotify watch for each object on each disk, and each pins 1.3 KB of kernel memory. 100 million frames on 36 nodes would need 33 million
per node, or 43 GB. At the packaged limit of 4 million, status failed and `can-stop` ignored the disk.

The watches exist because status must not count a file that another program has removed. The service has no capabilities, and shall get none.

## Options

| Option | Result |
|---|---|
| fanotify on the file system or the mount | `EPERM` for an unprivileged user, tried on Linux 7.3. Marks on single inodes work, but pin them as inotify does |
| A second hard link of each file in one watched directory | Tried: truncating or removing the first link gives no event there. Events go only to the parent of the path that was used |
| Watch only the 256 directories above the uploads | Tried: no event for a file two levels down. It does see an upload's directory go |
| Watch an upload once another program has listed it | Not built. It misses a program that knows the path, and every `du` would start a check of the whole disk |
| Compare the times of all directories in each status | Not built. A pass over 575,000 directories takes minutes on a cold hard disk |
| Store the files of all uploads in a few thousand shared directories | Not built. It is the only bounded design that notices everything. It changes the layout that salvage, moves and operators read, needs names near the limit of 255 bytes, and old data would keep its watches |
| **Keep all watches up to the kernel's limit, and then only those of masters, open uploads and the 256 directories** | Chosen |

Nothing changes for a node below the limit. At the limit it frees the watches of *all* objects below 1 GB, because watching the first 12% of the frames would cost
5.4 GB and prove nothing. Status then has a `Watches` line, and keeps its exit status.

The costs: beyond the limit, a single removed file of a small object counts until the next inventory pass. And each start fills the limit again during
its first pass. An operator who prefers the memory can lower the limit, which is now safe.

Several nodes of one user share the limit, so one that has freed its own watches can still be refused while another frees its. A refused watch of a master is therefore tried for 1 s.

A new object counts as small only after its first check, which lags behind a fast ingest. With a limit of 1,000 watches per node, those alone exceeded it, and the disks became
`unwatched`. That run showed a defect: `barrow admin repair` watched all small objects again, filled the limit, and so could never clear the error. Only a start watches them again now.
Once the checks had caught up, each node had 257 watches for 2,000 objects.

## One table of findings

Failed reads, damaged objects and undecodable parts each had a file, a lock and a function to store it. They are now one table in one file, and
`Evidence::select_live_holders` is the one rule for objects, open uploads and `can-stop`. Two of the five stored forms stay:

- `checked` must be cleared on a full disk, which only the removal of a file can do.
- Fingerprints are no findings. They are results of scrub, one per object, and in the table they would take memory per object.

The review expected 700 fewer lines. There are about 100 more, because inotify stays and the three old files are written until cluster version 5. Writing only
the new file was rejected: after a return to 0.4.0, that release would have trusted `checked` without its record of damage. The checks still run in three workers.

## The repair queue

A blank disk queued every object of its set, at about 700 bytes each (calculated: the entry, the round's copy and the scans). That is 24 GB for a replaced node of 60 disks
with 575,000 objects each. A pass that has found 16,384 missing objects now waits for repair. Objects that other members lack too are fetched ahead, so the
weakest still come first. Until the pass ends the disk is no holder, and status gives no remaining time.

Objects that were written while a disk was down still take about 370 bytes on each of its 11 peers, until they are repaired.

## Many objects

Single runs on one set on tmpfs, with objects of 13 KiB and a debug build. The machine had no idle CPU time, and was busier in the second column, which precedes the bound above.
[many-objects.md](many-objects.md) has the causes, further bounds, and the run with 560,000.

| | 5,600 | 56,000 |
|---|---|---|
| Status | 0.1 s | 0.2 s; up to 3.7 s during the refill |
| Listing all | 1.0 s | 2.1 s |
| Restart until healthy | 1.1 s | 15 s |
| Refill of one disk | 8 s | 411 s |
| Largest node's memory | 136 MB | 130 MB |

The refill grew 51 times. The machine's load explains some of that, but the backlog also rose again three times near the end, which is not diagnosed. The task that collects changes has
since been separated from the repair rounds, because missing a change forces another pass.

## Changed tests

- `unreadable_progress_records_are_absent_...` and the simulation's damage to progress files also cover `findings`.
- The mutation `can_stop_counts_running_writers` follows the moved expression, and has the same effect.
