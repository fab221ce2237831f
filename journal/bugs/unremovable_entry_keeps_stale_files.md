# One unremovable entry kept the stale files in `tmp/`

- **Found by** the fix tester, a model, by reading.
- **Symptom.** The temporary shards of a crashed process kept their space if an entry before them could not be removed. Nothing was logged.
- **Cause.** `remove_stale_files` returned at its first error, and both callers discarded that.
- **Fix.** It tries every entry, and the opening of the disk logs a warning. Each check of the volume tries again.
- **Test.** `unremovable_temporary_entries_keep_no_stale_file` in `crates/disk/src/tests/opening.rs`.
