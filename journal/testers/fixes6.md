# fixes6, commit 5de89813

Scripts are in scripts/fixes6. Set `TMPDIR` and optionally `BASE_PORT`. "Old" is barrow-9a80edb.

## 1. An abandoned part replaces a body that was signed 2 s later and acknowledged (medium; regression; 9e0afe86)
- **Promise.** U2 (the later signature wins). The README and promises.md admit it only for signatures "about a second apart or less".
- **Trigger.** Right clocks. A proxy delivers A 1.7 s after its signature. The client gives up at 2 s and sends B, which gets 200. A ends 0.85 s after its arrival, on a connection that the proxy keeps.
- **Expected** Complete with B gets 200. **Got** `InvalidPart`; B is gone. 5 of 5. Control (headers not delayed) 0 of 5. Old 0 of 5.
- **Cause.** `crates/protocol/src/versions/ordering.rs:166` tests `age >= 1 s` and `transit >= 2 s` separately, so the exception lasts up to 3 s after the signature. Testing their sum, or refusing when the rival's second is 2 or more later and not in the future, narrows it. A live client whose clock is 1.7 s behind looks the same, so otherwise the documents should say 3 s.
- **Script.** `abandoned_part_wins_after_two_seconds.py`

## 2. A part at 8 times the minimum rate is evicted in all 3 attempts (high: plain use fails a master; e1d88bf6)
- **Promise.** A7, A3, B9.
- **Trigger.** No fault. One node, a part of 64 MiB (the recommended size) at 1 MB/s, and 4 other clients with the AWS CLI's shape: 10 parts of 8 MiB, at 550 kB/s each.
- **Expected** 200. **Got** `RequestTimeout` at 12, 24 and 58 s for attempts 1, 2 and 3, while none of 94 first attempts of the others was evicted. Control (2 other clients) 200.
- **Cause.** `crates/admission/src/scheduler/eviction.rs:21-27` dropped `retry_count < STOCK_RETRY_COUNT` and spares every body that ends within 17 s. "Retries are evicted last" has no effect when the large part is the only candidate. Each new upload counts as not slow, so it evicts.
- **Script.** `last_attempt_above_minimum_rate_is_evicted.py`

## 3. Waiters for a hot key's share evict slow parts beside 24 free permits (medium; 4b336338; N74 again)
- **Promise.** A7; admission.md: "`RequestTimeout` only for a request that waits for a permit", below the minimum rate "if no permit is free".
- **Trigger.** 40 writers of one small key on a node, 10 on others, fsync of 20 ms. An unrelated part arrives at 50 kB/s.
- **Expected** 200. **Got** `RequestTimeout` in all 3 attempts, with 8 of 32 permits in use. Control (20 writers on the node) 200.
- **Cause.** `eviction.rs:36-50` and `list_permit_waiters` in `scheduler.rs` ignore `is_within_key_share`. The loop gives the free permits to those waiters in its count, finds `free_count == 0` and evicts for a request that cannot use the permit.
- **Script.** `hot_key_evicts_part_beside_free_permits.py`

## 4. 8 bodies at 1 kB/s block a key beside 24 free permits (medium; regression; 4b336338)
- **Promise.** A3, A7.
- **Trigger.** The key was contended within the last 2 minutes. 8 PutObjects of it trickle. By reading, one suffices on a node with at most 3 free permits.
- **Expected** 200 for a PutObject of 5 bytes from another client. **Got** `SlowDown` after 50 s, and no slow body is evicted. Control (another key was contended) and old: 200.
- **Cause.** `scheduler.rs:201` counts holders that still read their body, not only those that wait for the register, and eviction does not know that share.
- **Script.** `slow_writers_block_contended_key.py`

## 5. One slow client takes every permit again (medium; e1d88bf6 reopens N78)
- **Promise.** A3, B10; CHANGELOG: "Slow clients, also with PutObject or above `s3.min_body_rate` ... hold only a share". Only the journal's Cost admits it; it is not among the README's known issues.
- **Trigger.** 32 PutObjects of 20 MiB at 300 kB/s each, with a `User-Agent` other than botocore's and no digest (curl, browsers).
- **Expected** a fast part gets a permit. **Got** `SlowDown` after 50 s for its third attempt. Control (`User-Agent: aws-cli/2`) 200 after 3.1 s. Old fails too.
- **Cause.** `eviction.rs:23` never evicts a stream above the minimum rate, and `shares.rs` `has_room` lets streams of a sender that is not yet known to be slow take the last permits.
- **Script.** `streams_take_every_permit.py`

Finds 2 to 5 each showed in 2 of 2 runs. Old passes find 2, so that is a regression too.

## 6. Completes that wait for sources keep their permits for 44 s, and intact uploads cannot complete or abort (medium; regression; fb9ffc60)
- **Promise.** A3 ("Requests proceed ... while a quorum remains"), B9; uploads.md: "Wait up to 20 s without progress".
- **Trigger.** 128 uploads get a part while 3 nodes are down. Those return and 2 others stop, so 10 disks serve and the parts have 7 reachable shards. All complete through one node (96 fill the set's share).
- **Expected** Complete and Abort of intact uploads succeed. **Got** `SlowDown` for both after 25 s; the 96 running Completes fail after 43 to 45 s. 2 of 2. Control (8 reachable shards) passes. Old passes: those Completes fail in 4 s.
- **Cause.** `crates/gateway/src/completion/holders.rs:25` waits 20 s under the pool permit. `crates/s3/src/operations/complete.rs:93` starts its 10 s only at that failure, so the whole wait always runs twice, which exceeds the pool's queue timeout of 25 s.
- **Scripts.** `unavailable_completes_take_every_permit.py`; `complete_without_sources.py` shows the 44 s for a single request.

## 7. A hot key starves a slow client beside 6 free permits (low; regression; 4b336338 with e1d88bf6)
- **Promise.** A3. It reopens `small_put_fails_beside_free_permits`.
- **Trigger.** A client has 24 bodies at 200 kB/s. 6 writers on that node, and 10 on others, write one unrelated key.
- **Expected** its PutObject of 5 bytes gets 200. **Got** `SlowDown` after 50 s, with 26 of 32 permits in use. 2 of 2. Control (no hot key) 200 after 10 s. Old 200.
- **Cause.** `has_only_slow_waiters` (`scheduler.rs:176`) counts waiters that cannot use a free permit. By reading, so does any waiter for a busy or failed set.
- **Script.** `hot_key_starves_slow_client.py`

Find 3 showed in 3 of 3 runs. Old fails it too, but with all 32 permits in use.

## Without a violation
- Recorded histories under faults, one run each: cases/bugs/history (seed 62); multipart on 12x1 (61) and 4x3 (63); power loss on ext4 images (64); upgrade from 9a80edb (65).
- `nine_streams_under_faults.py`: 891 acknowledged parts, each with at least 9 shard files; 297 objects exact after 4 losses. It runs on tmpfs, so it does not check fsync.
- `disks_wiped_during_commit.py`: 31 trials with emptied or rolled-back disks during a commit.
- Five scripts of clients3: body_above_minimum_rate, brief_stall, small_put, stale_puts and revoked_key.
- One pair of short runs on 9 disks with parts of 64 MiB showed no loss of goodput against 2ec53856. The gateway's peak memory was 997 MB instead of 352 MB.

## Not tried
- 9d53ef4f, 0ca4a12 and 25848e4 were read, and had no test of their own beyond the histories.
- After 25848e4, the 503 of ListParts does not name the part that has to be sent again.
- `can_resend_body` takes a stream with a precomputed `Content-MD5` (JavaScript or Java SDK) for one that can be sent again.
- With a client clock that is ahead, the transit time of find 1 is 0 for a delay of up to that lead.
