# fixes13: e1c81f4e..278779a2

Scripts are in scripts/fixes13. All four finds are regressions from defff8e9. None loses data.

## 1. Medium: writers that queued before a key became contended starve (278779a2)
- **Promise.** proposer_locks.rs: each class is served in its order of arrival. Related to N77, with a new cause.
- **Trigger.** 180 closed-loop PutObject writers of one key start together on 3 nodes, with `--sync-time=20ms`. One attempt per request.
- **Expected.** No failure, as with defff8e9 (0 in 2 runs). **Got.** 25, 25 and 44 requests get 503 after 20 to 23 s (3 of 3 runs). All were sent in the first second; all later ones succeed.
  With `OPERATION=create`, 72 of 276 uploads fail after 25 s, against 5 of 185 before (one run each).
- **Control.** The key is already contended before the same burst: 0 failures.
- **Cause** (by reading). crates/set_client/src/resources/proposer_locks.rs:79 evaluates `is_contended` once, on arrival. Earlier waiters stay behind `class_mutexes[0]`, which later
  ones skip, so together they get one round per pass. They also keep the 20 s timeout, which register/mod.rs:94 chose before the wait.
- **Script.** early_writers_starve_on_contended_key.py

## 2. Medium: on one node, Completes make the Creates of their key time out (ea9dffd4)
- **Promise.** journal/bugs/multipart_writers_of_one_key.md calls this fixed. 278779a2 restored that fix only for several nodes.
- **Trigger.** 180 clients each make one multipart upload of one key through one node, with `--sync-time=20ms`. One attempt per request.
- **Expected.** 180 succeed, as with defff8e9 (2 of 2 runs). **Got.** 48 and 51 Creates fail (2 of 2): `SlowDown`, and 1 or 2 `InternalError` per run.
- **Control.** Completes wait until all Creates have ended: 180 succeed.
- **Cause** (by reading). proposer_locks.rs:78-79. One node never sees contention, so Completes take every second round from Creates, which have a 25 s deadline.
- **Script.** completes_delay_creates_on_one_node.py

## 3. Low: one slow disk delays the scrub of the healthy disks of its set (b7f23a01)
- **Promise.** None explicitly; it delays the detection of R4. The journal admits the second read, but not this dependency.
- **Trigger.** An open upload of 48 parts of 8 MiB, one disk at `--bandwidth=1MB`, and `admin scrub`.
- **Expected.** The 9 disks of the other nodes finish as with defff8e9: 0.5 and 0.7 s. **Got.** 57 and 54 s (2 of 2).
- **Control.** No slow disk: 2.3 s.
- **Cause** (by reading). crates/maintenance/src/scrub/mod.rs:228 decodes inline. set_client/src/rebuild/diagnosis.rs:211 excludes failed members but not slow ones, and read/fetch.rs:79 awaits all.
- **Script.** slow_disk_delays_scrub_of_other_disks.py

## 4. Low: an extended SlowDown delays the shutdown of an otherwise idle node (45a7f97e)
- **Promise.** None; it stays within `cluster.drain_timeout`. It lengthens a rolling restart after an overload.
- **Trigger.** The only permit is held for 14 s while rust-upload runs. SIGTERM follows 6 s after its release.
- **Expected.** The node exits at once, as with defff8e9 (2 of 2), whose upload ends after 15 to 17 s. **Got.** It exits after 36 and 37 s (2 of 2).
  The upload's last attempt then finds the node stopped; the script neither restarts it nor counts that failure.
- **Control.** The permit is held for 3 s: exit after 0 s.
- **Cause** (by reading). crates/s3/src/response.rs:112 ends the whitespace only at the deadline, not at shutdown or when permits are free.
- **Script.** rust_retry_delays_shutdown.py

## Passed
- check_scrub_under_load.py: 2 runs of 60 s, 10,800 parts, 334 Completes; one run with random node and disk faults.
- check_undecodable_parts.py: 5 wrong shards with no fault, a restart of all nodes, a paused node and a stalled disk. The last two answer 503 after about 20 s, as documented.

## Not run
- Mixed releases (the new calls are gated on write version 4), read-only disks, revocation and placement were only read.
- Finds 1 and 2 with SDK retries.
- Changes of bucket records do not pass through `check_signer`.
- Scrub counts an open part as verified if decoding or `resolve_parts` returns an error, and nobody decodes a part whose shard 0 is absent.
- Each ListParts and Complete fetches the whole undecodable list, up to 4 MB, from 12 disks.
- A recorded retry beside an intact attempt with the same content gives 503 until the part is sent again.
