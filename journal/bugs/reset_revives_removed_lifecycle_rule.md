# A reset revived a removed lifecycle rule

**Found by:** the operator tester, a model.

**Symptom:** The 3 survivors had missed a DeleteBucketLifecycle. After the reset a client changed the bucket's tags, so salvage
kept the rule, which deleted salvaged and new masters.

**Cause:** The reset trusted the records of any number of survivors. Any later change then outranked the whole record of the old
disks.

**Fix:** If every set is reset and none has 4 survivors, the reset records a [gap](../../CHANGELOG.md#050)
and disables the rules. The salvage that closes the gap compares each setting with the survivors' value, and restores those that
no client has changed.

**Cost:** After any change of the bucket by a client, its real rules return disabled, because the client may have disabled them
itself. Survivors that were rolled back look current, so 4 of those open no gap.

**Test:** `outdated_settings_delete_nothing_and_salvage_restores_the_unchanged_ones` in
`crates/barrow/tests/cluster/outdated_survivors.rs`.
