# record5, commit defff8e9

Scripts are in scripts/record5/.

## 1. Medium: a lifecycle rule's delete markers leave a full set unable to delete anything, also the rule (defff8e9 reopens `delete_markers_block_all_deletions`)

- **Promise:** G4, "A full set still reads and deletes". The README only says that the markers "may use up" the reserve, and the journal says that nobody has reproduced it.
- **Trigger:** 12 ext4 disks, a versioned bucket with 2,000 to 3,000 small objects and one master. Another program fills the disks, and an `Expiration` rule becomes due.
- **Expected and got:** deleting the master by its version id gets 204. It gets 507, or 503 after a restart, and so does DeleteBucketLifecycle. Reads still work.
- **How often:** 2 of 2. **Control** (no rule): see the update below.
- **Cause:** `SpaceDemand::DeleteMarker if is_expiry => false` (crates/set_client/src/register/space.rs) has no lower limit, and disks never refuse growth below 1,024 bytes (crates/disk/src/registers/growth.rs). The databases freeze, and the markers then fill their logs.
- **Script:** expiry_markers_stop_all_deletions.py --external

## 2. Medium to low: Create moves new masters from a healthy, empty set to one that can store no part

- **Promise:** docs/placement.md#choosing-a-set ("Among healthy sets..."); B9.
- **Trigger:** 2 sets. Set 1 has 3 stopped nodes and 1 full disk for 20 s. 24 uploads are created for new keys whose home is the healthy set 0.
- **Expected and got:** all stay on set 0. 12 are forwarded to set 1, where every part gets `503 SlowDown ... set 1 has 8 usable disks`.
- **How often:** 2 of 2, also on 9a80edb. **Control** (no full disk): 24 of 24 complete.
- **Cause:** `writable_disk_count: members.len()` counts the full disk (crates/set_client/src/client/load.rs:28), and line 25 ignores the fullest disk even if only 9 answer.
- **Script:** new_masters_go_to_unwritable_set.py

## 3. Medium (wrong data, but several faults in sequence): backfill restores no markers, so Complete publishes a replaced body

- **Promise:** B2/U1 (the last acknowledged body wins), C1 (503, not `InvalidPart`), U3, R1, R7. At most 4 disks lose state at a time, and status exits with 0 before each loss.
- **Trigger:** (a) a part is replaced while its gateway is cut off from 3 nodes. Status is 0 with 12 shards and 9 markers. (b) 4 running disks lose that attempt's files. Status is 0 with 12 shards and **5 markers**. (c) One node stops, and 4 others are rolled back.
- **Expected and got:** 503. ListParts shows the replaced body, Complete with the acknowledged ETag gets `InvalidPart`, Complete with the replaced ETag gets 200, and GET returns the replaced bytes.
- **Variant without a rollback:** files are lost on 3, 4 and 4 running disks, and the twelfth node stops. ListParts omits the part, Complete gets `InvalidPart`, and `at-risk` lists nothing. The part is listed again once the node returns.
- **How often:** 2 of 2 for each. **Controls** (no step b; restarts after each loss): 503, and in the variant `at-risk` says `unavailable`.
- **Cause:** only a catch-up copies markers (crates/replica/src/catch_up/markers.rs). Backfill and status look only at shards (crates/maintenance/src/backfill/mod.rs:128, upload_tracker/redundancy.rs:44), and readers store markers only below 5 (crates/protocol/src/versions/mod.rs:169). `may_have_won` (line 192) assumes that 9 markers preceded the last 4 losses.
- **Scripts:** replaced_body_returns_after_backfill.py, backfill_restores_no_markers.py

## Update of 1: high, because it needs no fault and no other program

- **Trigger:** clients fill a set of 12 ext4 disks of 48 MiB until PutObject gets 507. A rule then expires 5,000 objects of 200 bytes with keys of 200 bytes. 2,000 objects are too few.
- **Got:** every disk reaches 0 free bytes within 2 minutes. Deleting a master by version id gets 507 in 10 of 10 attempts, and DeleteBucketLifecycle gets 507. After a restart, 6 of 12 disks serve and both still fail. No foreign file exists that an operator could remove.
- **How often:** 3 of 3. **Controls** (no rule, with and without `--external`): both deletions get 204.
- **Scale:** the reserve here is about 2.6 MiB. By extrapolation, 1 GiB needs over a million such objects on one set.
- **Cause:** crates/set_client/src/register/space.rs:75 and crates/disk/src/registers/growth.rs:54.
- **Script:** expiry_markers_stop_all_deletions.py (about 5 minutes; `--restart` adds the restart)

## Runs without a wrong answer

- Recorded histories: 2 sets with all faults (150 s); 3 sets with frequent full disks (240 s); read-only, full and rolled-back disks (150 s); power loss on ext4 (120 s); lifecycle and locks (120 s).
- check_availability_model.py (new), 5 x 420 s: writes with 3 impaired disks and reads with 4, including ext4 that becomes read-only while open. Three runs reported only the checker's own error (200 expected for PutBucketTagging), which is corrected.
- check_set_outage_model.py (exploratory; it exits with 1 on documented behavior, such as 503 for listings), 2 x 360 s. Not all of its messages were examined.

## Leads

- Create also chooses a set with 4 or 5 disks that fail 20% of their operations. Later PutObjects of those keys fail 3 attempts. On a set with 2 s of latency, Create got 500 after 25 s.
- ListParts took 10 s for 11 uploads in one round with 4 impaired disks.
- By reading: larger tags on a noncurrent version count as `Essential` (protocol/src/records/demand.rs), so they may use up the reserve as in 1.
- By reading: a change in flight when a set falls to 5 to 7 writable disks may make its key and its bucket's listings unreadable. Changes that were refused later did not.
