# Finds of record4 at b9f9a767

Scripts are in scripts/record4/. Run `python3 SCRIPT BARROW [--control]`; `BASE_PORT` and `BARROW_CASE_DIRECTORY` override the defaults.

## 1. A full disk never deletes a master's replaced parts, so the master keeps 9 holders and the set refuses all uploads (new)

- **Severity:** medium; no fault is needed, and it does not end by itself. Status exits 1. **Promises:** G1 ("All garbage is deleted"), R3.
- **Trigger:** a client sends 12 of 20 parts twice. 3 disks with less free space fill up and miss the last 2 parts. Complete succeeds.
- **Expected and got:** every disk deletes the replaced attempts, after which the master takes 20 of the small disks' 33 MiB, and repair restores 12 holders. After 18 sweeps the 3 disks still have 30 shard files for 20 parts, and are full. Repair fails with `the disk is full`, the master has 9 holders, and every new upload gets 507. Status advises deleting objects.
- **How often:** 2 of 2. **Control** (the same disks miss the same parts while down, and are not full): 12 holders, no garbage.
- **Cause:** trimming needs the local manifest (crates/disk/src/disk/uploads/deletion.rs:74, crates/maintenance/src/garbage/sweep.rs:98). The manifest needs every shard, and a full disk refuses their rebuild (crates/replica/src/rebuild.rs:25).
- **Script:** full_disk_keeps_replaced_parts.py

## 2. The streams of a frozen gateway reserve space for 5 minutes, so a master that fits gets 507 (new; next to N72)

- **Severity:** medium-low; no client retries 507, so the master fails. The set needs less spare room than the frozen parts announce. **Promises:** G3 ("A transient fault is never reported as 507"), C1.
- **Trigger:** a gateway gets SIGSTOP with 12 parts of 16 MiB in flight. After 60 s, boto3's timeout, the client retries through another node. The master needs 24 of each disk's 35 MiB.
- **Expected and got:** 200 for all. 8 or 9 of 12 retries get `507 too many disks of set 0 are full`, with 7 to 9 MiB of each disk in use. With 48 MiB disks and retries after 5 s, 10 of 16 got `SlowDown` instead (1 run).
- **How often:** 2 of 2. **Control** (SIGKILL instead): 12 times 200.
- **Cause:** `check_space` (crates/replica/src/write/space.rs:25) counts the declared length of every open stream (`count_announced_bytes`, crates/disk/src/disk/write_meter/mod.rs:228). A silent stream stays for `FRAME_TIMEOUT` (crates/replica/src/write/receiver.rs:33), even after another attempt of its part has committed.
- **Script:** frozen_gateway_causes_507.py

## 3. A running GET does not survive an overwrite if its gateway pauses for 52 s (a lead of record3; not a listed limit)

- **Severity:** low; the response is truncated. **Promises:** C9, G1 ("A running GET survives an overwrite"), and the fault model's pauses.
- **Trigger:** default settings. The object is overwritten during a GET, and the gateway gets SIGSTOP for 52 s, below boto3's read timeout.
- **Expected and got:** 128 MiB. The connection breaks after 32 MiB.
- **How often:** 2 of 2. **Control** (the same pause, no overwrite): exact.
- **Cause:** only the gateway renews the lease (crates/set_client/src/read/lease.rs:38), and every disk deletes 30 + 15 s after the last renewal (`delete_after_leases`, crates/replica/src/deletion.rs:74). Any lease has such a limit, but docs/promises.md states none.
- **Script:** paused_gateway_loses_running_get.py

## 4. After a gateway's crash, an absent key gets 507 although another set is empty (new)

- **Severity:** low; by reading, it lasts until the second sweep, 10 to 20 minutes. **Promises:** G3 ("An empty key gets 507 only once every set is full"; a transient fault is never 507).
- **Trigger:** 2 sets. A gateway is killed during the PutObject of a new key, and restarts. Another master then fills the key's home.
- **Expected and got:** the key moves to the other set. PutObject gets 507, while HEAD is 404, no upload is listed that a client could abort, and another new key of that home gets 200.
- **How often:** 2 of 2. **Control** (the client disconnects before the crash): 200.
- **Cause:** the hidden upload of the dead PutObject makes the record nonempty for `place_key` (crates/gateway/src/placing/mod.rs:117). `abort_interrupted_puts` runs only after `TooManyUploads` (crates/gateway/src/put.rs:205), not after `StorageFull`.
- **Script:** interrupted_put_pins_key_to_full_set.py

## 5. After a bulk deletion, empty keys stay forwarded, and cannot be written while their former set is down (new)

- **Severity:** low; the 503 is truthful. **Promises:** G5 ("An emptied forwarded key returns home within 2 s"). docs/placement.md#limits excepts only a failed set or a stopped node.
- **Trigger:** 2 sets, fsync 8 ms, no failure. One node deletes 6,000 masters, half of them forwarded, in 6 to 13 s. 40 s later, after status has exited with 0, the other set stops.
- **Expected and got:** their healthy home accepts Create. Of 60 sampled keys, 10 to 29 get `503 SlowDown ... set 1`.
- **How often:** 3 of 3 at that rate, once with sequential requests. **Control** (12 s between requests): 0 of 60. A deletion that took 41 s also gave 0.
- **Cause:** `record_emptied_key` (crates/set_client/src/register/keys.rs:72) drops keys beyond 1,024, and no sweep finds them. The worker returns 8 at a time, and empties that queue only between batches (crates/gateway/src/placing/returns.rs:28-37).
- **Script:** emptied_keys_stay_forwarded.py (about 3 minutes)

# Recorded histories

| Script | Runs | Result |
|---|---|---|
| recorded_history_under_faults.py (record3's checker) | 4 x 150 s: 2 sets with an expansion; 24 nodes; 3 sets with TLS, 100 ms of grace and 1 s sweeps; an expansion with frequent full disks | No violation |
| recorded_lifecycle_history.py (new: expiry, toggled rules, aborts, COMPLIANCE, legal hold) | 3 x 120 to 150 s: 2 sets; with an expansion; 3 sets with TLS | No violation in 661 disappearances of versions and 359 replies for aborted uploads |
| recorded_garbage_history.py (new: slow GETs and UploadPartCopy beside overwrites, 1.5 s of grace, TLS, 2 sets) | 1 x 150 s | All 103 started GETs were whole. It exited with 1, because 2 copies got 503 three times. That is probably correct: a stall of 3 nodes, during which masters get 9 holders, directly preceded the kill of 3 others. The script does not wait for repair |

The links of added nodes were not partitioned. Full disks were `fault set --capacity` on tmpfs.

# Leads without a repeated run

- When concurrent uploads fill a set of equal disks, different disks refuse different parts, and masters are often published with 9 or 10 holders. Once, an upload had only 7 common holders, and its Complete was still pending when the run of 16 s ended (G4). No Complete failed in 36 further runs.
- By reading: a full disk refuses every rebuild, so a shard that transient read errors have discarded stays discarded on a full set.
- By reading: a peer that reopens more often than every 15 s reports a lease on every file, which can delay garbage collection on 4 other disks.
- By reading: a Create directly after the deletion of a key's last version can precede the eviction, and get 507 on a full set.
- By reading: the time for which a set is full counts as an upload's idle time, although docs/uploads.md excludes time without 9 disks that can write.
