# fixes4, commit 25848e4
Scripts are in scripts/fixes4. Finds 1 to 6 need a reset that overlooked an added set, and all occur after its nodes have returned.
Each script's `--control` passed 1 of 1.

## 1. A PutObject that is acknowledged during the merge is undone (high; C2)
- Script: `write_during_merge_is_undone.py`. 2 of 2 runs, with 12 of 34 and 13 of 24 acknowledged writes.
- Trigger: a key is "first" on the added set, and becomes "second" after the reset. While the home is pending, HEAD and PUT "third" get 200.
- Expected: 503, or "third" stays current. Got: "second" is current for good and "third" noncurrent, in a bucket without versioning. Status exits 0.
- Control: no reset, and the added nodes only restart.
- Cause: `is_pending` (types/src/generation.rs:119) exempts the overlooked set, so it serves before the merge. `locate_key` (gateway/src/locate.rs:58-71)
  accepts and caches its claim when the pending home fails. `merge_key` (maintenance/src/retirement/overlooked.rs:63) orders all its versions below the home's.

## 2. Replaced and deleted objects are served during the merge (high; C1, C2)
- Script: `overlooked_set_serves_stale_keys.py`. 2 of 2 runs, with 77 and 87 stale GETs, about 2 s. With find 4 it does not end.
- Trigger: GETs of an overwritten and a deleted key while the added nodes start. Expected: the new body, 404 or 503. Got: 200 with the old body.
- Control and cause: as in 1.

## 3. Garbage collection aborts the home's open uploads during the merge (medium; G1, U3)
- Script: `overlooked_bucket_deletes_later_data.py`. 5 of 5 runs, and 5 of 5 exploratory ones, all with `garbage.sweep_interval=1s`. By default, a sweep must
  coincide with the merge, and the upload must have been idle for 10 minutes.
- Trigger: the bucket is created again, and an unrelated key gets an acknowledged part. Expected: the upload stays. Got: `NoSuchUpload`, with the audit reason `deleted_bucket`.
- Control: the added nodes stay down.
- Cause: `get_durable_bucket` (gateway/src/buckets/reads.rs:31) reads any set, and so gets the overlooked set's earlier bucket. maintenance/src/garbage/expiry.rs:129-131
  aborts for any other generation. lifecycle.rs:342 uses the same read: the audit log shows the old bucket's rule trying to expire the new objects. Those attempts failed.

## 4. A merge into a home without space never ends, and the home answers 503 (medium; G4, O7)
- Script: `merge_into_full_home_never_ends.py`. 2 of 2 runs (one exploratory), with `fault set --capacity`.
- Trigger: the earlier version of one contested key exceeds the home's free space.
- Expected (journal, README): the added set keeps that key's versions, and the home serves. Got: after 60 s, GET and DELETE of an unrelated object and all listings get 503,
  so no client can free space. `reset-set` fails with "0 usable disks".
- Control: unlimited capacity.
- Cause: maintenance/src/retirement/files.rs:195 reports full disks as a missing write quorum, which overlooked.rs:70-74 takes as transient and repeats.

## 5. A deleted namesake removes the overlooked bucket's versioning and object lock (medium; V1, V3, O8)
- Script: `deleted_namesake_drops_overlooked_bucket.py`. 3 of 3 runs (one exploratory).
- Trigger: CreateBucket and DeleteBucket while the added set is down, and CreateBucket after its return.
- Expected: the bucket regains both (docs/retirement.md). Got: HeadBucket 404 beside GetObject 200. After CreateBucket the old objects are listed without versioning or
  object lock, and a PutObject destroys their null version. Versions that had a retention keep it.
- Control: no DeleteBucket.
- Cause: gateway/src/cluster_records/salvage.rs:168 restores protection only to an existing bucket, and runs once. `restore_forwards` (reset.rs:236) ignores the bucket.

## 6. One unreadable version leaves a key listed after its deletion (low; C4)
- Script: `unmerged_key_is_listed_after_deletion.py`. 3 of 3 runs (two exploratory).
- Trigger: an earlier version of a contested key has 5 corrupt or missing shards. The client later deletes every version, and gets 204.
- Expected: an empty listing. Got: the key stays listed, GET answers 404, further DELETEs change nothing, and DeleteBucket answers 409.
- Control: no corruption.
- Cause: overlooked.rs:76-81 leaves two owners. Listings read both, and requests reach only the home.

## 7. Without the survivors' files, salvage keeps a deleted object and exits 0 (low; docs/retirement.md#salvage)
- Script: `salvage_without_survivors_keeps_deleted_object.py`, optionally with `--erased`. 2 of 2 runs, and 2 of 2 exploratory ones.
- Trigger: 3 survivors missed a deletion. They are down during the salvage of the other 9 disks, or `erase-retired` precedes it.
- Expected: the object is removed, or exit 2. Got: exit 0, and GET 200. Down nodes cause a warning, and a later salvage removes the object. After an erasure there is no warning.
- Control: the survivors are up.
- Cause: maintenance/src/retirement/outdated.rs:35-38 compares only old disks with each other, never with the live key.

## No find
- 4 random histories of 90 keys with two losses, gaps and repeated salvages: salvage removed no undeleted version.
- 20 rollbacks, kills, unlinked files and replacements of hung disks under load: every exit 0 of status had 12 shards per acknowledged version.
- A revoked key without a quorum: `fault`, `cluster format` and `reset-set` refuse it. The reset of a full set finishes (operator3's script, 1 run).
- An upgrade from 0.2.0 with 4 rolled-back disks recovers. One from 0.3.0 with a fifth node down answers 503, which fits the cost that 6c61cf9 documents.

## Leads
- Find 3: an expiry under the old bucket's rule may succeed if the home activates between its read and its deletion.
- If the namesake has suspended versioning, a write or DELETE drops the overlooked null version, although the old bucket had object lock (seen once).
- Untested: the merge drops the overlooked set's open uploads of a contested key; crashes during a merge; salvage's removal with lifecycle rules or paged change logs.
