# Finds of fixes11, a model, at 4ec0ad1f

The scripts are in scripts/fixes11/. Source paths are below `crates/`. Every salvage below exits with 0.

## 1. Salvage of disks from before a 0.2.0 reset deletes later objects (high, regression of 6f62f757)
- **Script:** `earlier_format_deletes_later_objects.py`
- **Promise:** O8 ("never replaces a later write"), B4.
- **Trigger:** 0.2.0 resets a set, and the earlier disks are kept. Clients write the same keys again. After the upgrade, a second loss with 3 survivors is reset and completely salvaged. The operator then salvages the earlier disks.
- **Expected:** `superseded`. **Got:** the current, readable objects are called `outdated` and removed. One key serves the earlier body, the other 404. It happens with and without the survivors' files.
- **How often:** 2 of 2. The control (4 survivors) passes, and so does `--format` (a format by 0.3.0 instead of the first reset). **b9f9a767: no. 9a80edb: no.**
- **Cause:** both histories have generation 0. `maintenance/src/retirement/outdated.rs:49` asks only whether the old record has issued the upload *number* (`may_precede_version`), and numbers restarted at 1. `unconfirmed_sequences` also stays after a salvage has confirmed the version.

## 2. A repeated salvage deletes the null version that it has restored (high, regression of 6f62f757)
- **Script:** `repeated_salvage_deletes_null_version.py`
- **Promise:** O8, V1.
- **Trigger:** 3 survivors miss the replacement of a null version. After the reset a client adds a version. A second loss with 3 survivors precedes the salvage. The same salvage of all old disks runs twice. One salvage per generation, oldest first, loses such versions too (`random_salvage.py --late --erase --oldest-first`).
- **Expected:** the second run changes nothing. **Got:** run 1 `restored`, run 2 `outdated` and `removed`, run 3 `superseded`. The acknowledged version stays 404.
- **How often:** 2 of 2. The control (4 survivors in the second reset) passes. **b9f9a767: no.** 9a80edb fails differently: it calls the version `superseded` and keeps the outdated body.
- **Cause:** the version's sequence is inside the second generation's unconfirmed *range*, although that generation never had it. `outdated.rs:55` passes `KeyRecord::default()` as the earlier record, so `null_changed_in > earlier.null_changed_in` (`protocol/src/records/key/change_log.rs:226`) holds for any key that ever had a null write.

## 3. A failed merge omits the key's older versions, and DeleteBucket then destroys a COMPLIANCE version (high; the destruction is a regression of 6cb58d98)
- **Script:** `merge_stops_at_first_failed_version.py [--full] [--delete-bucket]`
- **Promise:** V1, V3, C1; docs/retirement.md, where only the version that is unreadable or does not fit counts as lost.
- **Trigger:** the newest overlooked version of a contested key does not fit into the home (`--full`), or has 5 corrupt shards.
- **Expected:** the older, intact versions are listed, and readable or 503. **Got:** they are unlisted and 404 `NoSuchVersion`, also an inline one, despite repeated merges. With `--delete-bucket`, a client deletes the listed versions, DeleteBucket answers 204, and all 12 shards of the COMPLIANCE version are deleted. It is still 404 once the bucket exists again.
- **How often:** omission 3 of 3, destruction 2 of 2. Both controls pass (403, 409). **b9f9a767:** omits them too, but refuses DeleteBucket and keeps the shards. **9a80edb:** has no merge, so even the control fails (N56).
- **Cause:** `maintenance/src/retirement/overlooked.rs:124` returns at the first error, newest first (N53 again). Detached versions do not block DeleteBucket. `gateway/src/restoration.rs:224` maps `NoSuchBucket` to `Superseded`, which `overlooked.rs:126` counts as merged, so the only copy is abandoned.

## 4. A repeated salvage revives null versions that clients have removed (medium, regression of 6cb58d98)
- **Script:** `repeated_salvage_revives_deleted_null_version.py`
- **Promise:** O8 ("never replaces a later write or deletion"), V2.
- **Trigger:** a client creates a lost, versioned bucket again. After a complete salvage, it suspends versioning, and deletes or replaces visible null versions. The salvage is repeated.
- **Expected:** `superseded`. **Got:** both return as noncurrent versions with unique ids.
- **How often:** 2 of 2. The control (no CreateBucket) passes. **b9f9a767: no. 9a80edb: no.**
- **Cause:** `protocol/src/records/key/restoration/presence.rs:142` ignores every suspension of a namesake, and `add_version` logs no removal of the restored null version that it replaces.

## 5. Salvage from earlier copies of the disks reverts tags (low, regression of 6f62f757)
- **Script:** `stale_copies_revert_tags.py`
- **Promise:** O8.
- **Trigger:** all disks are copied, and a client then changes tags. A reset with 3 survivors restores the right tags. Their `retired` directories are erased, and the copies are salvaged.
- **Expected:** `final`. **Got:** `draft`.
- **How often:** 2 of 2. The control (4 survivors) passes. **b9f9a767: no. 9a80edb: no.**
- **Cause:** `outdated.rs:83` treats any differing live tags as outdated, without an order of the two records.

## 6. Salvaging two generations oldest first leaves a deleted version current (medium)
- **Script:** `salvage_in_order_keeps_deleted_version.py`
- **Promise:** O8; docs/retirement.md ("removes the versions whose deletion the survivors had missed", "Later resets preserve that").
- **Trigger:** between two resets, a client deletes by id a version that the first survivors lacked. The second survivors miss that. The operator salvages the first generation, the second, and then both.
- **Expected:** the deletion, which 9 salvaged disks have logged, applies. **Got:** the deleted version stays current.
- **How often:** 2 of 2, and several keys of the random run. The control (the opposite order) passes. **b9f9a767: yes. 9a80edb: yes.**
- **Cause:** `plan_restoration` (`presence.rs:91`) returns `Present` before it reads the log, and `outdated.rs:43` considers only unconfirmed versions.

## 7. One detached key stops its own repair and all reports of its set (high, regression of 6cb58d98)
- **Script:** `detached_key_stops_repair.py`
- **Promise:** R3, R6, R7.
- **Trigger:** a merge fails, here because the version does not fit. Corrupt shards cause the same `at-risk` error. One node of the added set then gets 3 empty disks.
- **Expected:** the detached version returns to 12 shards. **Got:** its only copy still has 9 after 90 s. The `file-checks` and `confirmation` workers keep failing, the first with "version record has format version 4 ... is corrupt". With 24 of 24 disks serving, status calls set 1 "not answering", `at-risk` cannot list it, and `can-stop` says that no disk reports. An unrelated master does get its shards.
- **How often:** 2 of 2, and the errors in 2 shorter runs. The control passes. **b9f9a767: no. 9a80edb: no.**
- **Cause:** `create_unlisted_entry` (`protocol/src/records/version/index.rs:134`) gives a key record the index row of a version register. `HeldObject::from_payload` (line 259) then decodes it as a `VersionRecord`.

## Passed
- `random_salvage.py` (240 keys in 3 buckets, two losses, outdated survivors, one seed) without options, with `--erase`, and with `--late`.
- 4ec0ad1f: an empty or blank version id gets 400 in DeleteObjects, and an empty one in DeleteObject and CopyObject (`request_forms.py`).

## Leads
- DeleteObjects takes an empty `<Size/>` as absent and deletes. Seen once; that is why `request_forms.py` exits with 1.
- `at-risk` calls a version that does not fit `lost`, although the added set has its 12 shards. By reading, `delete-lost` destroys it.
- By reading, a salvage of the overlooked set omits detached keys, because `merge_scans` (`old_set.rs`) skips rows with `?`.
- By reading, find 2 needs only one command if the copy takes more than one step of 10 s.
- Not tested: garbage collection and scrub beside a detached key, crashes during a merge (88397c51), 8cf92bde, 932b457e, 7c4b9b35, objects of 0.1.0, and the listing marker and conditional retry of 4ec0ad1f.
