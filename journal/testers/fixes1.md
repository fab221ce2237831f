# fixes1: the fixes of the S3 path, at a4ebbdc

Scripts are in scripts/fixes1 (run them with python; each takes under a minute; `BASE_PORT` selects the ports).
Find 9 is the most severe. Each script passes with `--control`. All except 4 and 9 also pass on 9a80edb, so they are regressions. Go clients ignore faketime, so a script
makes a client "behind" by advancing the nodes and the other writer with the clock shim.

## 1. One stale key makes DeleteObjects apply twice; `mc undo` then restores 1 of 20 objects and exits 0
- **Severity:** medium; no fault. **Promise:** X1; clock errors are tolerated. The journal admits the repetition, but not its effect.
- **Trigger:** versioned bucket; `mc rm --recursive` of 20 keys from a client that is 60 s behind; another client has just written one of them.
- **Expected:** 20 delete markers; `mc undo --recursive` restores 20. **Got:** 39 markers; undo exits 0 and 19 objects stay deleted. `s3cmd del -r` also doubles markers. AWS CLI and rclone do not.
- **How often:** 2 of 2, and once more with 3 keys. **Control** (right clock) and 9a80edb: 20 markers, 20 restored.
- **Cause:** crates/s3/src/operations/delete.rs:124 (282ed44) answers 500 for the whole request after the other keys were deleted. mc and s3cmd send no invocation id.
- **Script:** stale_key_repeats_whole_delete_objects.py

## 2. A client whose clock is behind cannot stream onto a key that another client has written
- **Severity:** medium; no fault. **Promise:** X1; docs/uploads.md#delayed-requests assumes that each client can send its body again.
- **Trigger:** a client 60 s behind replaces a key written in the last 60 s; or a client only 2 s behind replaces one whose last writer was 10 minutes ahead (`--writer-ahead`).
  Commands: `mc cp` and `mc mirror --overwrite` between two aliases, and `rclone rcat --size`.
- **Expected:** exit 0. **Got:** exit 1 and the old object stays. mc: `ContentLength=1048576 with Body length 0`; rclone: 503 after 1 attempt. The refusal comes after the whole body was read.
- **How often:** 3 of 3 for mc cp and rclone, 2 of 2 for mirror. **Control** and 9a80edb: all succeed. Uploads from files succeed on their retry (AWS CLI, CRT, mc, rclone, s5cmd, s3cmd).
- **Cause:** crates/protocol/src/records/key/signing_order.rs:106 (282ed44) refuses a request whose client is still connected and sending.
- **Script:** stale_refusal_fails_streamed_upload.py

## 3. Concurrent identical PutObjects without `overwrite` get 503 and are 10 times slower
- **Severity:** medium; no fault, right clocks. **Promise:** X4, X1 (`write` suffices); they hold body permits for over 10 s (B10).
- **Trigger:** 48 clients with a `write` key send the same 7 MiB file to a key that already has it.
- **Expected:** 48 times 200 (9a80edb: 1.3 s). **Got:** 9 and 16 of 48 get 503 "concurrent requests interfered", in 12.3 to 12.7 s. With 8 clients and 200 MB, 2 of 8 fail. These are single attempts, on a busy machine.
- **How often:** 3 of 3. **Control** (the key has `overwrite`): 48 times 200 in 2.2 s.
- **Cause:** crates/gateway/src/put_rules/mod.rs:88 (e6e13c5) binds the comparison to the current upload id, so each publication invalidates all others. put.rs:224 then reads and hashes both
  objects again, including the request's own unchanged body (8 to 15 attempts in each failed request).
- **Script:** concurrent_identical_puts_fail.py

## 4. A request whose body is delayed still undoes a later write (the fix of N17 is incomplete)
- **Severity:** an acknowledged write is lost; needs a late message. Not a regression. **Promise:** docs/promises.md:117 (a delayed change undoes a later one only if presigned, of the same second, under 1.5 s late or like a retry).
- **Trigger:** the headers arrive at once, and the last 9 bytes 4 s later, on a connection that stays open as a proxy's would. A PutObject signed 3 s later is acknowledged in between.
- **Expected:** 503. **Got:** 200; PutObject (inline and sharded) and Complete replace the later write, and DeleteObjects deletes it. With 8 s, PutObject still does; the other two get 400.
- **How often:** 2 of 2 for PutObject. **Control** (the headers are delayed too): four 503s, nothing lost.
- **Cause:** crates/s3/src/protocol/invocation.rs:41 takes the arrival of the headers, and signing_order.rs:83 exempts such a request however late its body ends. Parts have a rule for this ("at least 5 s ago"); keys have none.
  A slow live upload looks the same, and refusing it would widen find 2, so documenting the exception may be the right fix.
- **Script:** delayed_body_undoes_later_write.py

## 5. Milliseconds in listings make rclone rewrite an unchanged master, or fail
- **Severity:** medium to low; no fault. **Promise:** X1. The changelog names only `aws s3 sync --exact-timestamps` (confirmed: it downloads everything on each run).
- **Trigger:** `rclone copy barrow:masters/film/master.mov film`, then `rclone copy film barrow:masters/film`, for an object without rclone's `mtime` metadata. A download by `aws s3 sync` has the same effect.
- **Expected:** nothing to do. **Got:** rclone copies the object onto itself: a second full version with a new date. Without `overwrite`, 403 and exit 1. Seen once: `s5cmd sync` downloads again what `aws s3 sync` has fetched.
- **How often:** 3 of 3. **Control** (download of the directory) and 9a80edb: 1 version, exit 0.
- **Cause:** crates/s3/src/operations/list.rs:228 (79d12e7): the listing's date no longer equals that of HEAD.
- **Script:** listing_milliseconds_make_rclone_rewrite.py

## 6. ListBuckets with `max-keys` gets 400, also on an IP address
- **Severity:** low to medium. **Promise:** none names it; it worked on 9a80edb.
- **Trigger:** `GET /?max-keys=1`. **Expected:** the buckets. **Got:** 400 `InvalidArgument`. 3 of 3; **control** (no query) 200.
- **Who sends it:** WinSCP's source passes MaxKeys=1 to `S3_list_service` when it opens the root directory (`TS3FileSystem::TryOpenDirectory`), so its login probably fails. I did not run WinSCP.
- **Cause:** crates/s3/src/routing.rs:100 and :112 (a4ebbdc), which ignore whether the host could name a bucket.
- **Script:** list_buckets_refuses_max_keys.py

## 7. `mc cp --preserve` silently loses mode and time if the owner or group name is not ASCII
- **Severity:** low. **Promise:** X1. The changelog says to decode such values, but a user cannot make mc do that.
- **Trigger:** `mc-attrs` with `gname:domänen-benutzer` (stored through rclone, as this machine has no such group).
- **Expected:** mode 700 and the stored time. **Got:** exit 0, mode 644 and the current time. `mc stat` and `rclone lsjson -M` show `=?UTF-8?B?...?=`. 3 of 3; **control** (ASCII) passes.
- **Cause:** crates/s3/src/protocol/attributes.rs:108 (a4ebbdc) encodes for every client, although the fix was for botocore.
- **Script:** encoded_metadata_breaks_mc_preserve.py

## 8. A freshly presigned replacement of a part gets 503 if the signer's clock is behind
- **Severity:** low; docs/write-path.md implies it. **Promise:** B2 with a tolerated clock error.
- **Trigger:** one sequential client, 5 s behind, presigns a new URL for each of 4 bodies of part 1. **Expected:** four 200s. **Got:** 200, 200, 503, 503. 2 of 2; **control** passes.
- **Cause:** crates/protocol/src/versions/ordering.rs:135 compares the URL's time (client's clock) with the rival's `modified` (set's clock), although the rival's attempt id has its URL's second.
- **Script:** fresh_presigned_part_is_stale.py

## 9. One stalled disk hangs its whole node (the most severe find; also on 9a80edb)
- **Severity:** high; one ordinary fault. The node's gateway and all its other disks stop. With 3 nodes of 4 disks, the cluster accepts no writes. **Promise:** B9, B8, A3, A5; the fault model tolerates slow disks.
- **Trigger:** a disk stalls while a checkpoint grows `registers.redb`; then any listing, and any other requests. Found by the recorded history (seed 1, no tuning), where node0 stayed hung for 7 minutes until I killed it.
  The script widens the window with `--sync-time=300ms`, and uses 8 worker threads.
- **Expected:** the node answers, and 11 disks serve. **Got:** the node does not answer even a request without credentials; status has 8 serving disks; PutObject through another node gets 503. `fault clear` no longer reaches the node.
- **How often:** 3 of 3 on a4ebbdc, and 1 of 1 on 9a80edb. **Control** (the same stall while the database is idle): the node answers, and PutObject gets 200.
- **Cause:** crates/disk/src/registers/database.rs:251-252: `scan_index` holds `self.memory` across `redb.begin_read()`, which waits for a lock that redb holds during the I/O of a resize.
  `find_in_memory` (:222, "Does not block") takes `self.memory` on the Tokio workers, so each vote for that disk blocks one more worker. By the same reasoning, a slow disk pauses its node during each growth.
  The stacks of the hung node are in stalled_disk_hangs_node.stack.txt (threads 11, 15 and 2).
- **Script:** stalled_disk_hangs_node.py (50 s)

## 10. Equal writes by another client make every retry stale
- **Severity:** low; no fault. **Promise:** X1; docs/uploads.md#delayed-requests (a repetition that was signed after the refusal is applied).
- **Trigger:** mc, 2 s behind, uploads an empty marker file, while a client with a right clock writes the same marker twice a second.
- **Expected:** the second attempt succeeds. **Got:** all attempts get 503, and mc exits 1. 2 of 2; **control** (the other client writes other bytes) and 9a80edb: exit 0.
- **Cause:** crates/protocol/src/records/key/signing_order.rs:87: a prompt equal change erases the refusal's digest, which is all that identifies the retry of a client without an invocation id.
- **Script:** equal_prompt_writes_starve_retries.py

## Recorded histories (cases/bugs/history, 60 s each)
Seed 1 hit find 9; I ended it, and its record was not checked. No violation in seeds 2 and 3, seed 5 (with an expansion), seed 6 (6 nodes of 4 disks), and seed 11 (no faults).

## What held
- With a client 60 s behind and a freshly written key: uploads from files (100 B to 17 MiB), `mc pipe`, `s5cmd pipe`, moves, tags and changes of metadata succeed, with one version each.
- A second run of the same sync command transfers nothing, for all five tools (except `--exact-timestamps`).
- None of 450 dates is in the future, also with one node 5 s ahead or behind.
- No unread body ran as a request in 264 combinations of operation, HTTP version, `Connection`, `Expect` and size.

## Leads without a run
- ListParts, Complete's review of holders and running GETs (b58342f, d39c4bc) were only read and covered by the histories. `select_refusals` during a running replacement is untested.
- A DeleteObjects that takes over 25 s reports stale keys individually, so no client retries them.
- A delay that equals the lead of the client's clock makes a delayed request look prompt.
- An identical PutObject of 5 GiB reads 10 GiB before it answers, which may exceed client timeouts. Each one also adds a version, without `overwrite`.
- One date from a wrong clock stays in `removed_modified`, so `If-Unmodified-Since: now` may get 412 until that date.
- Two writes in one second make `Range` with the object's own `If-Unmodified-Since` fail until the next write (documented).
