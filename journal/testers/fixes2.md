# Finds of `fixes2` (a model) on 74c7001

Scripts are in scripts/fixes2/. `BASE_PORT` and `BARROW_CASE_DIRECTORY` override their ports and data directory.

## 1. One empty disk of a later format takes every set out of service (high; regression of 47eec55)
- **Promise:** B4 and D5 (one foreign disk is tolerated), O4, O7; the changelog's "a misplaced disk is `foreign`".
- **Trigger:** `cluster format` once ran on blank disks with the same configuration (by mistake, or in a recovery drill). The real disks returned, and the cluster is healthy. Later one of those labelled, empty disks is mounted at its position as a replacement.
- **Expected:** that disk is refused or rebuilt. **Got:** within 8 s, 0 of 24 disks serve, in both sets, and every GET fails. Removing the disk does not help. Status calls every real disk `retired`, and names `erase-retired` (refused while the set is down); `salvage` advises `reset-set`. Only stopping all nodes together recovers, which no message says. No data was lost.
- **Variant** (`returned_disks_after_format.py`): all 12 real disks return after the mistaken format, before any write. They stay `retired`, also after a rolling restart. 9a80edb becomes healthy with all objects (1 run each).
- **How often:** 2 of 2. **Control** (an unlabelled disk) passes, and 9a80edb passes with the trigger.
- **Cause:** crates/replica/src/slot.rs:272 adopts the retirements of any single label, and gossip spreads them. Since 47eec55 a label from a format has a higher, active generation for every set (maintenance/src/administration/formatting.rs, `assign_generation`). Nothing checks that the current generation still has a serving quorum, or that the new one has ever held data.
- **Script:** `disk_of_later_format_retires_cluster.py`

## 2. An outage by read-only disks still counts as idle time, and acknowledged parts are deleted (medium; 43f8c64 is undone by a3159c7)
- **Promise:** G2; the changelog's "The time for which a set cannot take writes no longer counts towards the expiry of its uploads".
- **Trigger:** ext4 makes 4 disks of a set read-only for longer than `garbage.upload_expiry` (30 s here). The client retries its next part every 3 s and gets 503.
- **Expected:** the upload continues after the remount. **Got:** 404 `NoSuchUpload`.
- **How often:** 2 of 2; 9a80edb fails too. **Control** (the node of those disks is stopped instead) passes.
- **Cause:** crates/maintenance/src/garbage/expiry.rs:45 counts each disk that is `Serving` and not stalled. Since a3159c7 a read-only disk stays `Serving`.
- **Script:** `read_only_outage_counts_as_idle_time.py`

## 3. Status exits 0 with a truncated `registers.redb` or label; 4 more disks then lose the set (medium; b87111f is incomplete)
- **Promise:** R1, README line 26; docs/repair.md, "A file that another program removes or truncates: by the next `status`".
- **Trigger:** truncate either file on one disk of an idle cluster. 40 s later, `repair --wait` and `status` exit 0. Empty 4 other disks, and restart the first node.
- **Expected:** status is nonzero until the file is repaired. **Got:** the set is lost: GET 503, status 2. `scrub --wait` does find both.
- **How often:** 2 of 2 (one per file), and exit 0 again for both in a separate run. **Control** passes.
- **Cause:** crates/disk/src/volume/watcher.rs watches only `uploads/`, and `check_volume` (crates/disk/src/disk/mod.rs:187) compares only names.
- **Script:** `status_ignores_truncated_root_file.py` (`--label` for the label)

## 4. `scrub --wait` fails in a healthy cluster with an older node (low; regression of 527c8c7)
- **Promise:** R8, O6. The runbook requires this command before a disk replacement.
- **Trigger:** the new program's `admin scrub --wait` while any node runs 0.2.0 or 0.3.0.
- **Expected:** exit 0 after one pass, as from the old program, or a message that names the version. **Got:** 3 requests for a pass of each old disk, without waiting for any, then "scrub has not verified every file of node3/disk0, ..." and exit 1.
- **How often:** 3 of 3 (both releases). **Control** (all nodes upgraded) passes.
- **Cause:** crates/barrow/src/admin/scrub_wait.rs:63-74 needs `started_pass`, `verified_pass` and `is_requested`, which older nodes do not report.
- **Script:** `scrub_wait_fails_beside_older_node.py`

## 5. After any repair, a read-only holder no longer serves the object, but `at-risk` calls it readable (medium-low; a3159c7 is incomplete, N40)
- **Promise:** B4, R7; docs/disk-format.md:95.
- **Trigger:** one disk becomes read-only. Another is replaced and rebuilt. Then 4 disks stop, among them the new one. No client changes the object, and the read-only disk is never reopened.
- **Expected:** the 8 remaining holders serve it. **Got:** GET 503 "7 usable disks", while `at-risk` lists it as `readable` with 8 holders.
- **How often:** 3 of 3; 9a80edb also answers 503, but its `at-risk` reports the missing quorum. **Control** (no replacement) passes.
- **Cause** (inferred from the control): repair changes the key's register. The read-only disk cannot accept that (crates/disk/src/registers/database.rs, `find_read_only_error`), so only 7 disks agree on it. The reports still count that disk as a live holder.
- **Script:** `repair_makes_read_only_holder_useless.py`

## 6. `repair --wait` and `scrub --wait` do not end beside a read-only or failing disk (medium; 527c8c7 is incomplete, N46)
- **Promise:** R8, O1: the runbook starts the replacement of exactly such a disk with `scrub --wait`.
- **Trigger:** (a) a read-only disk has missed writes for over 30 s, or (b, `--errors`) half of a disk's operations fail.
- **Expected:** exit 1, as with a stalled disk. **Got:** both still run at the timeout (90 s, once 180 s). For (a), status says of the set "Next step: None".
- **How often:** (a) 4 of 4, (b) 2 of 2. 9a80edb hangs in (a) too. **Control** ends in 1 s.
- **Cause:** crates/barrow/src/admin/maintenance.rs:162 waits for `has_pending_checks`, which an unconfirmed disk keeps true (maintenance/src/set_summary/mod.rs:73), and `CHECK_WORKERS` lacks `confirmation` and `anti-entropy`. Line 140 waits for a catch-up that had failed 72 times.
- **Also:** EROFS is shown as "the disk's queue is full, or its node has no free descriptor" (crates/disk/src/registers/writer.rs:75; new). Such a disk also logs an ERROR every second, because the reason contains a random file name (slot.rs, `run_probes`; as in 9a80edb).
- **Script:** `repair_wait_hangs_on_read_only_disk.py`

## What held (one run each)
- From 9a80edb and 6448a9d, under light load: upgrade of 5 of 6 nodes, rollback, full upgrade, then 4 emptied disks. No 5xx and no wrong data in 2,000 operations. The version also rises beside a frozen old node.
- 40 removals, truncations and moves of shards, manifests and their directories: status noticed each, and repair restored it.
- Status, can-stop, at-risk, `scrub --wait` and `repair --wait` exit 0 on a busy cluster.
- Disks that vanish, return, are exchanged or copied under load. Markers follow backfill through the replacement of all 12 disks.
- Format with a late or frozen node (82 s with `--timeout=20s`), and after a live exchange of all disks. Of 4 concurrent formats, 2 exit 2 ("the disk is opening"), but the cluster is healthy.
- Lifecycle, expiry, backfill and repair beside a read-only disk.

## Leads not pursued
- Counted time and fingerprints were only read. Not run: bad sectors, full XFS, salvage of damaged disks, the inotify limits.
- ListObjectVersions of 1,000 entries takes 0.55 s instead of 0.20 s on a newly formatted cluster (gateway/src/listing/versions.rs:186; a loaded machine).
- A read-only disk whose log write succeeds and whose fsync gets EROFS reports `Overloaded`, although the frame may persist (C3).
