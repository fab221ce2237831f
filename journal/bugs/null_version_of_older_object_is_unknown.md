# Two requests mishandle the version `null`

- **Found by** the versions tester, a model.
- **Symptom.** An object from before versioning could not be copied onto itself as version `null`. As the tester suspected, a listing with the marker `null` also skipped the key's older versions once that version was deleted.
- **Cause.** A key without a history reported no version id. The listing placed a deleted `null` version last.
- **Fix.** A request that names the version gets its id. After a deleted `null` version, the listing starts at the key's newest version.
- **Cost.** That listing can repeat newer versions. Barrow's own markers are not affected.
- **Tests.** `object_from_before_versioning_is_restored_as_the_null_version` and `listing_after_a_deleted_null_version_omits_no_older_one` failed before the fix. The tester's script now passes.
