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
