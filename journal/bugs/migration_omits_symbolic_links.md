# A migration omitted symbolic links

- **Script.** `migration_omits_symbolic_links`
- **Found by** the tester of the operator's tools, a model.
- **Cause.** Without `--copy-links`, rclone skips a link in both `copy` and `check`, and exits with 0.
- **Fix.** Every command of backup.md that can read a directory has that option, those of a restore too. A link without a target makes them fail.
- **Test.** `test_migration_follows_symbolic_links`.
