# Torn logs made a reset drop all keys of a set with 7 survivors

- **Found by** a tester, a model, with `reset_beside_live_set_drops_keys.py`.
- **Symptom.** After a power failure, 4 of 7 survivors had a torn log. The reset exited with 0, and all 191 keys of the
  set answered 404. It named the skipped disks when it was too late for `--from`.
- **Cause.** The reset counted the databases before the retirement only if it had `--from`, or if no other set could
  prove the cluster records.
- **Fix.** It always counts them first, and again before the import. Fewer than 4 need `--omit-keys` in a command that
  names the set.
- **Cost.** Scripts and tests that reset a set with fewer than 4 old disks on purpose need the flag. It was added to
  them, and their checks are unchanged.
- **Test.** `set_starts_without_its_keys_only_if_a_command_with_omit_keys_names_it` in
  `crates/barrow/tests/cluster/reset_sources.rs`.
