# `verify` misses a bad sector in a manifest

- **Found by** the operator tester, a model.
- **Symptom.** `verify` called 3 disks intact whose manifests gave `EIO` after a remount.
- **Cause.** It read them through the page cache.
- **Fix.** It uses the check of scrub, which reads the device and rewrites a damaged manifest.
- **Tests.** `verify_rewrites_a_manifest_that_only_the_page_cache_has`. It failed before the fix, and the tester's script now passes.
