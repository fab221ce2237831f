# Report of fixes12 (a model), commit 7ac89a2f

The scripts are in scripts/fixes12/. Usage: `python3 SCRIPT BARROW [--control]`. Source paths are below `crates/`.

## 1. Salvage omits a slow disk that it needs, on every repetition (regression of 477330d9)

- **Severity:** medium. A recoverable master stays lost while the disk is slow. The command exits with 2 and names the disk.
- **Promise:** O8 ("from any 8 old disks"), D3; docs/retirement.md skips only what "it can get from other disks".
- **Trigger:** 9 old disks have an object. One has a corrupt block. Another needs 7 s to open the object's directory (a preloaded `opendir` delay).
- **Expected:** restored from the 8 intact shards. **Got:** `failed: ... only 7 disks return an intact block`, and GET 503.
- **How often:** every salvage; see "Runs". **b9f9a767:** restores it.
- **Cause:** `maintenance/src/retirement/files.rs:79` takes 8 inventories as enough before any block is read. `old_files.rs:102` then drops the listing, so that disk is no source for the blocks that the others lack.
- **Possible fix:** after a failed copy with an unlisted directory, repeat it with `is_enough = |_| false`.
- **Script:** `salvage_omits_slow_disk_that_it_needs.py`

## 2. A Complete is dropped after a disconnect although it would undo no write (regression of 7ac89a2f)

- **Severity:** low. Nothing was acknowledged, and the upload stays open. The changed docs/uploads.md admits the rule.
- **Promise:** U5 ("Complete continues after a disconnect").
- **Trigger:** the client disconnects during Complete, and one of these holds: the key's *previous* write was signed in the same second; the previous writer's clock is 2 minutes ahead; someone tags the previous object meanwhile.
- **Expected:** published. **Got:** the key keeps the previous body.
- **How often:** all 3 cases; see "Runs". The control (no disconnect) passes. **b9f9a767:** passes.
- **Cause:** `protocol/src/records/key/signing_order.rs:187` compares signing seconds with `<=`, instead of asking whether the current version has changed since the request's arrival.
- **Script:** `disconnected_complete_is_dropped.py`

## 3. Concurrent changes of a bucket with correct clocks get 503 as stale (regression of 7ac89a2f)

- **Severity:** low. The 503 is retryable, and docs/uploads.md states the 3 s. No baseline promise is clearly broken; the journal lists only slow client clocks as the cost.
- **Trigger:** 6 clients send PutBucketTagging, on disks with 50 ms of latency. All connections stay open.
- **Expected:** 204. **Got:** 13 of 24 get 503 `a request that was signed later has changed the key` (it is a bucket).
- **b9f9a767:** none is stale, and 1 of 24 times out after 20 s. See "Runs".
- **Cause:** `gateway/src/buckets/signing_order.rs:53` counts the gateway's own contention retries (`changes.rs`) as a stall.
- **Script:** `concurrent_bucket_changes_get_503.py`

## 4. Below 5/16 of the reserve, rules free no space in a versioned bucket of small objects (regression of 477330d9)

- **Severity:** low to medium. The journal accepts the refusal of these markers. By docs/disk-format.md, "small" is below 1.2 GB on disks of 20 TB.
- **Promise:** V6 ("On a full set, versions are still counted, repaired and expired"), V4, G4 (a full set still deletes).
- **Trigger:** 20% of the reserve is free (`--capacity`). A versioned bucket has 60 objects of 200 kB, and a rule with `Expiration` and `NoncurrentVersionExpiration`.
- **Expected:** they expire. **Got:** all 60 remain after 35 s with a sweep every 2 s, and DeleteObject gets 507.
- **Cause:** `set_client/src/register/space.rs:63` refuses the rule's marker, so no version becomes noncurrent, although the rule would then free it.
- **Script:** `full_set_never_expires_versions.py`

## Runs

| Find | Failures of 7ac89a2f | Control | b9f9a767 | 9a80edb |
|---|---|---|---|---|
| 1 | 2 of 2, with 3 salvages each | passes (no delay) | passes | passes |
| 2 | 2 of 2, in all 3 cases | passes (no disconnect) | passes | passes |
| 3 | 2 of 2, each 13 of 24 requests | passes (sequential) | no stale refusal | passes |
| 4 | 2 of 2 | passes in 8 s (60% of the reserve) | passes in 4 s | passes in 4 s |

## Passed

- `check_unflushed_versions.py`, one run: with 60% of the reserve, 320 markers (301 on one key), the deletion of all 360 versions by id, and DeleteBucket.

## Leads, by reading only

- The first pass of a delayed DeleteObjects accepts an empty `Key`, so it can record refusals in the record that now orders the bucket's changes.
- `remove_stale_files` stops at the first entry of `tmp/` that it cannot remove, and both callers discard the error.
- A rule's markers above small objects may themselves take a set from 3/4 to 5/16 of its reserve, and so reach find 4.
- **Not tested:** daa00a27 (clocks), b023245d (DeleteObjects), returns of emptied keys, unreadable directories, refused Completes, abandoned copies, delayed bucket changes, clusters of several sets or releases, and recorded histories under faults.
