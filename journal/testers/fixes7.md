# fixes7, commit b9f9a767

Scripts are in scripts/fixes7. Set `TMPDIR`. They use ports 22000-23999. "Old" is barrow-9a80edb.

## 1. With two wrong shards, GET returns wrong bytes with 200, and UploadPartCopy stores them (high impact, rare trigger; not fixed by 5de89813)
- **Promise.** D2 ("wrong shards are never served or copied"), D3 (12 shards locate 3), B4. It is not one of the two remaining cases in erasure-coding.md.
- **Trigger.** All 12 disks serve. Data shards 1 and 2 each have one wrong byte at the same offset, with valid block checksums. The errors are chosen to cancel in one parity shard, as 4 of 255 random pairs do. The part has no CRC, or the read is a range.
- **Expected** exact bytes. **Got** 200 with wrong bytes in 8 and 7 of 40 GETs (2 runs). In 10 of 40 ranged UploadPartCopy calls per run, the wrong bytes were published as a new object. Control (different offsets) 0 of 80. Old has it too (19 of 80).
- **Cause.** `crates/set_client/src/read/verification.rs:53-60` detects the error by the cross-checksums, takes the mismatch for the old format and discards it. Lines 81-86 then accept any 9 shards that form a codeword, which detects only one wrong shard. A mismatch in blocks that have cross-checksums should go to `find_wrong_members`.
- **Script.** `get_serves_wrong_bytes.py`

## 2. A PutObject of 5 bytes gets SlowDown beside 4 free permits (medium-low; regression; 3cafa88b)
- **Promise.** A3; it reopens `small_put_fails_beside_free_permits` for clients without a digest. admission.md states the share, but the README has no known issue for it.
- **Trigger.** No fault. One client id (address, access key, `User-Agent: curl`) has 28 PutObjects of 20 MiB at 300 kB/s, and sends a small one. Machines behind one NAT or proxy share that id.
- **Expected** 200. **Got** `SlowDown` after 50 s with 28 of 32 permits in use, 2 of 2. Control (27 streams) and old: 200 at once.
- **Cause.** `is_within_stream_share` (`crates/admission/src/scheduler.rs:223`) also applies to a body so small that it cannot hold a permit for long above the minimum rate. Exempting bodies below `min_body_rate * max_body_lag` would keep the fix.
- **Script.** `stream_share_refuses_small_put.py`

## 3. Slow bodies that cannot be evicted still take every permit (medium; b72aa473 and 3cafa88b)
- **Promise.** A3 ("A slow client or set cannot take every permit"), B10; admission.md: all slow clients hold at most three quarters, and last attempts leave an eighth.
- **Trigger.** 32 bodies of 20 MiB at 300 kB/s reach one node. (a) They are third attempts of one upload that this node does not know as slow; the script sets `amz-sdk-request`, as a client does after two failures elsewhere. (b) No fault: two curl clients send 16 PutObjects each.
- **Expected** a fast part gets a permit. **Got** `SlowDown` after 50 s for its last attempt, 2 of 2 for each. Controls (second attempts; one client id): 200 after 3.2 s and 0.1 s. Old has both.
- **Cause.** `scheduler/eviction.rs:23` spares last attempts and streams. `is_within_stream_share` (`scheduler.rs:223`) tests `can_be_resent` instead of `can_be_retried`, and counts per client instead of over all holders.
- **Script.** `unevictable_bodies_take_every_permit.py`; `VARIANT=two_clients` for (b).

## 4. Status calls an intact overlooked set retired, and advises `reset-set` for it (low; 52188b96)
- **Promise.** None by number; it is a false report to the operator. The exit status 2 is right.
- **Trigger.** The overlooked set 1 returns with all 12 disks while 2 of the 4 nodes of set 0 are down.
- **Expected** a line that says it waits for the merge. **Got** "set 1: reset unfinished: it is retired" and "repeat `barrow admin reset-set` for this one", 2 of 2. That command refuses, so nothing is lost. Control (set 0 up) and old do not print it.
- **Cause.** `crates/maintenance/src/administration/status.rs:78-79` sets `is_reset_pending` for every set.
- **Script.** `status_calls_intact_set_retired.py`

## Seen once, without a control
- A node that is killed and restarted at once every 9 s kept 3 or 4 other disks from deleting garbage for the whole 45 s (b96fea63). By reading, the unit's `RestartSec=5` avoids that.
- An identical PutObject with a SHA-256 over an object with a CRC32 gets only the CRC32 in its response and in HeadObject (5de89813).
- `reset-set` of an overlooked set that is itself lost reports a total loss (keys suspended, versioning enabled), although set 0 is intact.

## Without a violation
- Two recorded histories of 150 s with fixes5's checker, with read-only and full disks: an upgrade from 9a80edb (seed 71), and 4 blank disks at a time (72).
- 6,051 conditional GETs on keys with up to 16 writers, across an upgrade from 9a80edb: no wrong 304 or 206.
- 18 live replacements, copies and returns of disks under load and scrub. In an earlier run, a disk that returned with an injected `--stall` stayed locked; by reading, that stall cannot be cleared once its queue is abandoned.
- Salvage with three equal errors, in all 220 combinations of shards.
- `scrub --wait` fails on an undecodable part also after a restart, and passes once that part is deleted.
- Garbage is deleted beside full, read-only and failing disks. fixes5's lease script passes.
- An open upload of an overlooked set completes after the merge, and a later salvage succeeds.

## Not tried
- Find 1 with single bits: by calculation, bit 3 of data shard 0 and bit 0 of parity shard 8 cancel too.
- A wrong clock that leaves `last_shared_date` in the future, so that ranges with `If-Unmodified-Since` get 412 until then.
- The new transit rule of b72aa473 was only read. No device that really hangs was used for 748627b9.
