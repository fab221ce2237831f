# fixes3: commit 7ed1197. Scripts are in scripts/fixes3

## 1. A range with If-Unmodified-Since mixes two versions after a restore
- **Severity:** low to medium. Wrong bytes without any fault, but two versions must share a second.
- **Promise:** B5, V5; docs/versioning.md#dates: 412 "unless it is the object's own and the request has no range".
- **Trigger:** versions A and B share a second, and a client reads the first range of A. A later version or delete marker is added and then deleted (the documented restore). The client asks for the next range with `If-Unmodified-Since` of A.
- **Expected:** 412. **Got:** 206 with B's bytes, so the download is `AAAABBBB`. 6 of 6.
- **Control:** without the later version, 412 in 6 of 6.
- **Cause:** crates/s3/src/protocol/conditions.rs:106 tests `previous_date != date`. `previous_date` is the maximum over all earlier current versions (`remove_current` in records/key/deletion.rs), so the deleted version's date hides A's. `is_date_ambiguous`, which If-Range uses, covers it, but would also refuse ranges of every restored version. The fix d4057cc is incomplete.
- **Script:** range_mixes_versions_after_restore.py

## 2. A jump of 280 s still ends a COMPLIANCE retention, without any restart
- **Severity:** medium. The fix of clock_step_ends_retention_early (7d92519) is incomplete if a node lacks a disk in some set, as with the brief's 48 nodes.
- **Promise:** V1, V3. The README's known issue requires that "a node starts afterwards". docs/clocks.md admits "any other node", and K1's 5 minutes hold.
- **Trigger:** 24 nodes, 2 sets. All have run for 75 s and have served a GET of the key. All clocks jump by 280 s. DeleteObject with a version id goes to each node, 219 s early.
- **Expected:** 403. **Got:** 403 from the set's 12 nodes, and 204 from all 12 others. Those versions are gone. 2 of 2 runs.
- **Control:** without the jump, 403 from all 24.
- **Cause:** crates/node/src/clocks.rs:40-42 follows only the sets of the node's own disks. For any other, crates/set_client/src/counted_time.rs:88 takes the first reading, after the jump, as its baseline.
- **Script:** jump_ends_retention_through_other_node.py (90 s)

## 3. Three equal errors make an object with 9 intact shards unreadable, while scrub and status exit with 0
- **Severity:** medium. The trigger is rare (wrong shards with valid block checksums), but the object stays unreadable and status is healthy. Not a regression: 9a80edb has 41 of 120.
- **Promise:** D3 "12 readable shards locate 3 wrong ones", B4, R1, R4.
- **Trigger:** the same bit is flipped at the same offset of 3 shards of a part, with matching block CRCs. `scrub --wait` runs twice.
- **Expected:** all are repaired, or at least status is not 0. **Got:** 38 and 40 of 120 objects are not repaired, and each GET gets 500. Both scrubs and status exit with 0, although the nodes log "the wrong shards cannot be identified".
- **Control:** with 3 different offsets, all 120 are repaired.
- **Cause:** crates/set_client/src/rebuild/locator.rs:34 returns only the first exclusion that leaves a codeword. With a distance of 5, several exclusions can do so for 3 errors at one offset. diagnosis.rs:104 then tries only supersets of the wrong one against the MD5. Separately, `report_undecodable_part` only logs and counts, and scrub/comparison.rs ignores `Ok(None)`.
- **Script:** three_equal_errors_are_not_located.py

## 4. Regression: an access key with only `write` removes an object's stored checksum
- **Severity:** low. **Promise:** S1 "`write` cannot read, replace or delete"; s3-compatibility.md:26 "same bytes and attributes".
- **Trigger:** an object is stored with `x-amz-checksum-sha256`. Another access key, without `overwrite`, sends the same bytes without a checksum.
- **Expected:** 403, or the checksum stays. **Got:** 200, and HeadObject no longer has the SHA-256. 3 of 3 sizes.
- **Control:** it stays if the request repeats it, and on 9a80edb.
- **Cause:** `find_similar` (crates/gateway/src/put_rules/mod.rs:161) and `has_same_content` accept a missing checksum or another algorithm. Since e6e13c5 the request is published.
- **Script:** identical_put_drops_checksum.py

## 5. Scrub accepts the label of another disk
- **Severity:** low. It takes a misdirected write or a wrong `cp`. **Promise:** R1; docs/repair.md#scrub "rewrites a damaged label".
- **Trigger:** the label of a running disk is overwritten in place with that of another disk.
- **Expected:** scrub restores it, or status is not 0. **Got:** both exit with 0. After a restart of that node and 4 emptied disks, GET gets 503. 2 of 2.
- **Control:** a label of zeros is restored, and GET gets 200.
- **Cause:** crates/disk/src/disk/opening/label.rs:104 only decodes the label, and does not compare it with `stored_label`.
- **Script:** scrub_accepts_foreign_label.py

## Passed (probe_*.py, which print their observations)
- Rules, their removal during a pass, and idle expiry on a versioned set that another program has filled.
- Concurrent identical PutObjects, in-place copies against a PutObject, and expiry: during and after an upgrade from 9a80edb, with versioning enabled and suspended, and with 3 disks down. The rollback works.
- Bad sectors in a label, manifest and database header while running, and in a label, log and shard across a restart. 19 kinds of corrupt label.
- 8 shutdowns of all 12 XFS loop devices without a log flush: 4 under load, and 4 after a healthy status followed by 4 emptied disks. 599 versions and 187 deletions were correct.
- Pairs of equal errors within a shard, 8 to 6,528 bytes apart, are found by scrub.

## Not tested
- The first counted time of an added or reset set; object lock across the upgrade; idle time during an outage; a coordinator paused during an expiry.
- A real MD5 collision racing an identical PutObject (2f1a521 was only read); misread blocks in the page cache.
