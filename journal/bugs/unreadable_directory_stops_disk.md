# One unreadable directory stopped a disk, or its scrub

- **Found by** the fourth operator tester, a model.
- **Symptom.** On ext4, a bad sector in `tmp/` made an intact disk `failed` after a restart. One in `uploads/<xx>` kept its scrub at 0%.
- **Cause.** Opening had to empty `tmp/`. Scrub and the sweep had to list every directory of `uploads/`.
- **Fix.** The disk opens, and retries emptying `tmp/` in the background. Scrub and the sweep skip the directory, and that pass does not count as verified.
- **Test.** Both in the simulation's `scheduled/unreadable_directories.rs`.
