# fixes9: b9f9a767..b2eb0ee6, tested on barrow-fb6a0d94

The tester is a model. Scripts are in `scripts/fixes9/`.

## 1. A delayed DeleteObjects deletes a PutObject that is acknowledged while it runs

- **Severity:** medium. It loses an acknowledged write, but needs a delayed request whose connection stays open.
- **Promise:** docs/uploads.md#delayed-requests: a deletion with an earlier signature than the key's last change gets 503. None of the four exceptions applies.
- **Trigger:** a DeleteObjects of 1,000 keys arrives 60 s after its signature, with 5 ms of disk latency. After its first deletion, a PutObject of its last key gets 200.
- **Expected:** the object stays. **Got:** DeleteObjects 200, and GetObject 404.
- **Frequency:** 6 of 6. **Control:** a PutObject just before the arrival stays, and DeleteObjects gets 503, in 3 of 3.
- **Earlier programs:** b9f9a767 and 9a80edb have it too.
- **Cause:** `crates/s3/src/operations/delete.rs:162`. If no key is stale in the first pass, all deletions get `Delivery::Confirmed`, although nothing has confirmed that the client waits. No deletion compares signatures again, so the window is the whole request, which grows with slow disks.
- **Script:** `delayed_delete_objects_undoes_put.py`

## 2. A revoked key still publishes inline PutObjects that slow disks delay

- **Severity:** low to medium. 2fb4ab24 fixes only sharded objects.
- **Promise:** S3; CHANGELOG: "A PutObject that slow disks delay publishes nothing after its key has been revoked"; docs/security.md#revoke-a-key.
- **Trigger:** 400 ms of disk latency, and PutObjects of 1,000 bytes that start while `revoke-key` runs.
- **Expected:** 403 unless the publication has started. **Got:** all 30 replace their objects, 14 of them 3 to 4 s after `revoke-key` returned.
- **Frequency:** 2 of 2. **Control:** with 16 KiB, none is published that late, and the last gets 403.
- **Earlier programs:** b9f9a767 and 9a80edb have it too.
- **Cause:** `crates/gateway/src/put.rs:132-153`. `store_inline` checks the key in `body.finish()`, then runs `begin_upload` (a register change) and `read_policy`, and publishes without `repeat_key_check`.
- **Script:** `revoked_key_publishes_inline_put.py`

## 3. Regression: `verify` calls an intact inline version degraded or at risk

- **Severity:** low. It is a false alarm in a short race.
- **Promise:** R2 ("A busy cluster without faults is healthy"), and `verify` "exits as `status` does".
- **Trigger:** no fault. `verify --version-id` runs while a client removes the delete marker above that version.
- **Expected:** exit 0. **Got:** "register: it lacks the object", with exit 1, or exit 2 and "at least 7 intact shards, and a read needs 8".
- **Frequency:** 13 of 400 and 27 of 800 commands. **Control:** 0 of 800 if markers are only added.
- **Earlier programs:** neither b9f9a767 nor 9a80edb has it.
- **Cause:** `crates/maintenance/src/administration/inspection.rs:155` assumes that an object moves only from the key's register to the version's. Deleting the newer version moves it back, and the second check accepts the absence because the upload id is unchanged.
- **Script:** `verify_misses_restored_inline_version.py`

## 4. A corrected clock error decides every later tie until the nodes restart

- **Severity:** low. It needs two clock faults and a node that is down.
- **Promise:** K2; CHANGELOG: "Presigned URLs stay valid if one of 3 nodes is down and the clock of another jumps". The known issue covers only a node that starts with a wrong clock.
- **Trigger:** all 3 clocks are 2 hours ahead for 8 s and are corrected, and status exits 0. Later one node is down and another jumps 2 hours ahead.
- **Expected:** 200. **Got:** 503 for a new presigned URL on both nodes, and for signed requests on the node that jumped.
- **Frequency:** 2 of 2 runs, 10 of 10 URLs each. **Control:** all 200 without the earlier error.
- **Earlier programs:** b9f9a767 and 9a80edb fail too; they resolve no tie.
- **Cause:** `crates/set_client/src/peer_clocks.rs:114`. `agreed_time` only rises, even if all clocks later agree on an earlier time.
- **Script:** `past_clock_error_breaks_tie.py`

## 5. `verify` reads inline objects from the cache, and calls 5 corrupt copies intact

- **Severity:** medium. 5576ea48 reads manifests from the device, but not inline objects.
- **Promise:** R4 and docs/repair.md:79: flipped bits are found "by scrub, `verify` or a read".
- **Trigger:** one bit of an 8,000-byte object flips in `registers.redb` of 5 running disks.
- **Expected:** exit 2. **Got:** exit 0, "at least 12 intact shards", and status 0. After a restart, GetObject gets 503 and status exits with 2.
- **Frequency:** 2 of 2. **Control:** `scrub --wait` exits with 2 and names the 5 disks.
- **Earlier programs:** b9f9a767 and 9a80edb have it too.
- **Cause:** `crates/replica/src/checks.rs:177` (`VerifyRegister`) and `ReadCopies` in `crates/maintenance/src/administration/inspection.rs:157` use ordinary register reads, which the process's cache serves. A disk with `--stall` or `--error-rate=1` is also reported intact.
- **Script:** `verify_reads_inline_object_from_cache.py`

## 6. Regression: after a salvage runs out of space, full disks abort every sweep

- **Severity:** medium. The set keeps answering 507 after the operator has deleted objects to make space.
- **Promise:** G1 (all garbage is deleted) and G4 (a full set still deletes).
- **Trigger:** a salvage fills the set within a master, leaving shards but no manifest. Ten objects are deleted, and one node restarts within the grace period while the others are briefly paused. The script uses `--capacity` and `garbage.sweep_interval = "3s"`.
- **Expected:** the sweep frees their files, and PutObject gets 200. **Got:** all 40 directories of that node remain after 70 s, and PutObject gets 507. Status shows "sweep: failing: 27 failures in a row: set 0 has 0 usable disks, but 1 are required".
- **Frequency:** 2 of 2. **Control:** no garbage remains without the salvage.
- **Earlier programs:** neither b9f9a767 (2 runs) nor 9a80edb has it.
- **Cause:** 501d9b00. `crates/maintenance/src/garbage/sweep.rs:77` loads the manifest, and one that no disk has gives `NoQuorum` (`crates/set_client/src/read/manifest.rs:60`). `sweep.rs:52` takes that for an outage of the set and ends the pass, so it never reaches uploads with a higher key hash.
- **Script:** `failed_salvage_stops_sweep_of_full_disk.py`

## No find

- Connection reuse: about 4,900 pipelined requests with and without TLS, with large and chunked bodies, large responses and errors. All got the expected status.
- "Copy out while a set is lost", run on a healthy cluster with about 1,150 unusual keys and rclone 1.60 and 1.73: every key was copied or named.
- The daily backup of 1,201 plain keys.
- `verify` of empty, copied, noncurrent and restored inline versions without concurrent changes.

## Leads

- Salvage filled disks below their reserve, and status then advised to correct the mount or replace them. Seen only with `--capacity`, without a control.
- One key with a control character delays rclone 1.60's listing by over 40 s; `--s3-list-url-encode=true` avoids that. My timeouts therefore ended the backup of the unusual keys, so that backup and its restores are not verified.
- By reading: a refused DeleteObjects records two refusals, so a key remembers 512 of them instead of 1,024.
- By reading: SIGHUP closes a rotated audit file only when the next line is written.
- Read but not run: the audit log, unsigned sub-resources of Version 2 URLs, counted time, and the reset's clock and I/O errors.
- No history was recorded under load with kills, pauses and partitions.
