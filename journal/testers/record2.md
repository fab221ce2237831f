# Finds of record2 at 9a80edb

Scripts are in scripts/record2/. Run `python3 SCRIPT BARROW [--control]`; data goes under `$TMPDIR`.

## 1. A 3 s restart of one node gives an open upload 507, if two other disks of its set are full (new)

- **Severity:** wrong answer that fails a master: by crates/gateway/src/outages.rs, stock clients make no attempt after a 507. **Promises:** G3 ("A transient fault is never 507"), B9, D4.
- **Trigger:** 4 nodes x 3 disks. Two disks fill up during an upload, which continues on the other 10 ("Parts need 9 disks with room"). Those have ample space. One node restarts.
- **Expected and got:** the part waits for the node, or gets 503. It gets `507 InsufficientStorage` at once. The same part and Complete get 200 after the restart, with no space freed.
- **How often:** 3 of 3 runs. **Control** (one full disk, the same restart): the part waits 3.2 s and gets 200.
- **Cause:** `check_quorum` (crates/set_client/src/write/streams/mod.rs:185) returns `StorageFull` if any failed stream was a full disk. `explain_full_disk` (register/space.rs:72) keeps that from 2 full disks (line 65), which is the threshold for new uploads. A part is impossible only from 4.
- **Script:** restart_beside_two_full_disks_gives_507.py

## 2. With one full disk and one node down, GET and listings get 507; with 3 failing disks, so do deletions, tags and CreateBucket (new; next to K31 and N40)

- **Severity:** wrong answer, and reads are refused although 8 disks serve. **Promises:** G3, C1, "reads need 8 disks, listings 8 of every set", and docs/promises.md ("Beyond that it serves reads"). The full disk's node never restarts, unlike in K31.
- **Trigger:** 3 nodes x 4 disks. One disk is below 1/4 of its reserve, and over 256 kB of inline objects are then acknowledged on the other 11. Another node is killed (GET, listing), or 3 disks return I/O errors (changes).
- **Expected and got:** 200 for the GET and listing, and 503 for the changes. All five get `507 ... too many disks of set 0 are full`, while 11 disks are almost empty. One such key fails the whole listing page.
- **How often:** 3 of 3 runs, 5 of 5 operations. **Control** (no full disk, the same outages): all succeed.
- **Cause:** `Phase::record_failure` (crates/set_client/src/register/phases.rs:151) returns `StorageFull` if `full_count > 0`. Only bodies, Create and Complete pass through `verify_storage_full`. The reads fail because 7 disks have the value, and the eighth refuses even the prepare of the write-back (crates/disk/src/registers/growth.rs:40).
- **Script:** outage_beside_one_full_disk_gives_507.py

## 3. An outage of the set counts as idle time, and its open uploads are aborted as soon as it ends (new; an untried lead of core.md)

- **Severity:** loss of acknowledged parts; with defaults, idle time and outage must add up to 7 days. **Promise:** G2 ("Idle time ... excludes downtime"; idle_times.rs: "since no client could upload then").
- **Trigger:** `garbage.upload_expiry=30s`, `sweep_interval=2s`. One of 3 nodes is down for 40 s, so no part can be stored. The client retries its part every 4 s during the outage.
- **Expected and got:** the part 6 s after the restart should get 200. It gets `404 NoSuchUpload`, and the log has `aborted an upload reason="idle"`.
- **How often:** 3 of 3 runs. **Control** (all 3 nodes are down for the same 40 s): 200.
- **Cause:** crates/maintenance/src/idle_times.rs:40 and :62 count the time for which the disk is open, whether or not its set has a write quorum. The 8 running disks satisfy `is_idle_on_quorum`.
- **Script:** outage_counts_as_idle_time.py

## 4. With 820,000 open uploads, a set does not serve again after a restart (new; record1's script)

- **Severity:** every master of the set is unavailable, and no request can abort the uploads. It takes a leak of 1.3 uploads/s on one set for the 7 days of their expiry, or 11 minutes of a client in a loop. **Promises:** D4, B4, B9. docs/limits.md limits open uploads only per key.
- **Trigger:** 3 nodes x 4 disks, default settings. 820,000 CreateMultipartUploads (20 per key) get 200. All nodes are killed and restarted.
- **Expected and got:** the master is readable. After more than 120 s, GET gets `503 set 0 has 0 usable disks`, and all 12 disks are `catching_up: set 0 has 4 usable disks`: only the peers in the same process count.
- **How often:** 2 of 2. In the second run, status also got no answer from at least one node. I did not find the exact threshold, or wait longer than about 3 minutes. **Control** (200,000 uploads): all disks serve, and GET gets 200.
- **Cause** (by reading): catch-up requires `ListOpenUploads` from 7 peers (crates/replica/src/catch_up/markers.rs:38). Its reply is not paginated (catch_up/handlers.rs:72), and at 42 bytes per upload exceeds `MAX_MESSAGE_SIZE` of 32 MiB (crates/rpc/src/transport.rs:11). So a single restarted node should not rejoin either.
- **Script:** many_open_uploads_prevent_restart.py (about 14 minutes)

## 5. A disk that clients have filled does not serve after a restart, so 8 running holders do not serve a master (wider than K31)

- **Severity:** unavailability, with wrong advice. **Promises:** B4, G4, D4. K31 and docs/promises.md admit this only "while another program leaves a disk no free block". Here only Barrow writes to the disk. It also shows with 10 MB free on a 1 GiB disk (one run, filled in advance).
- **Trigger:** one disk is smaller than its set; status says only that "objects get 11 holders". Registers take it below 1/4 of its reserve, and writes continue. Its node restarts. 30 s later another of the 3 nodes stops.
- **Expected and got:** a master with 12 holders, 8 of them running, reads back. It gets `503 set 0 has 7 usable disks`. In the 1 GiB run, with all nodes up, status said `catching up: set 0 has 1 usable disks`, and `Next step: None ... A new cluster needs barrow cluster format`.
- **How often:** 3 of 3. **Control** (no restart): 200.
- **Cause:** `merge_copies` refuses the registers' growth (crates/disk/src/registers/mod.rs:386), which fails every peer's merge (crates/replica/src/catch_up/transfer.rs:57). `merge_peers` reports that local error as missing peers. Each retry also announces a new start: with replies 0.4 s late, Completes on the other 11 disks took 32 s instead of 10 s (5 of 5), but none failed.
- **Script:** small_full_disk_never_serves_after_restart.py (needs `unshare --mount`)

## 6. A Complete whose client disconnects keeps running without its permit (new; an untried lead of core.md and history.md)

- **Severity:** admission is unbounded exactly when clients time out. It multiplies N70. **Promises:** A2 (128 Completes), B8.
- **Trigger:** fsyncs of 200 ms. 600 clients send Complete to one node, and each disconnects after about 1 s.
- **Expected and got:** at most 128 run. All 600 do: none was published when the last connection had closed, and all were afterwards.
- **How often:** 2 of 2. **Control** (all connections stay open until the last request is sent): 96.
- **Cause:** the permit belongs to the connection's future (crates/s3/src/service.rs:189), and the work to a detached task (operations/keep_alive.rs:76).
- **Script:** disconnected_completes_exceed_permits.py

## 7. 256 interrupted PutObjects block their key, while status exits 0 (new, minor; an untried lead of history.md)

- **Severity:** one key refuses PutObject with a false cause, by reading for 10 to 20 minutes. **Promises:** D4, L2 (the limit is on *concurrent* PutObjects).
- **Trigger:** all nodes are killed twice, each time during 128 PutObjects of one key.
- **Expected and got:** 200 on the idle, healthy cluster. For all 60 s observed, it gets `503 a concurrent request on the same key interfered`.
- **How often:** 3 of 3. It did not show with 132 per crash, probably because waiting requests then time others out. **Control** (12 per crash): 200.
- **Cause:** the dead gateways' uploads count toward the limit (crates/protocol/src/records/key/mod.rs:231) until they were idle for a whole sweep interval (crates/maintenance/src/garbage/expiry.rs:62).
- **Script:** interrupted_puts_block_key.py

# Recorded histories

| Script | Run | Result |
|---|---|---|
| recorded_history_under_faults.py (`TLS=1`, `--duration=200 --nodes=4 --disks-per-node=6 --seed=71`) | 27,398 calls on 2 sets, with TLS, full disks and the earlier faults | 5 violations, all of C7's check for parts in a deleted bucket (N92) |
| record_locks.py (`DURATION`, `DISKS_PER_NODE`) | 240 s on 1 set and 300 s on 2: retention, holds, lifecycle and a key without `overwrite`, on ext4 loop devices, with 28 power losses and real ENOSPC | No violation |

Both checkers accept 507 as a refusal without effect, so they do not check G3. Finds 1 to 7 came from reading the code or from earlier leads.

Tried, and held: 24 GETs of 15 MiB on disks at 1 MB/s survived an overwrite.

# Leads without a run

- A GET whose first window is prompt, and whose last takes over 15 s, holds no lease.
- A bucket change without an invocation id may apply twice if its gateway pauses during 16 other changes (buckets/changes.rs).
- A frozen gateway's announced bytes may give other parts 507 on a nearly full set (replica/src/write/space.rs).
- For a key without `overwrite`, an identical PutObject with a matching `If-None-Match: <ETag>` probably gets 200 instead of 412.
- `copy_markers_of` ends at its first error. Power loss on XFS was not recorded.
