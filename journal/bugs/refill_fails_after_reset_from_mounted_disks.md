# `refill-lost` could not use the old disks of `--from`

- **Found by** a tester, a model, with `refill_fails_after_reset_from_mounted_disks.py`.
- **Symptom.** After all 12 disks were replaced, it restored 0 of 6 versions with `no disk has the manifest of the
  version`. The mounted disks had 24 manifests.
- **Cause.** It searched only the set's positions, and took no directory.
- **Fix.** It takes `--from`, and its error says so.
- **Cost.** With `--from`, each call for an object asks every node for each directory.
- **Test.** `test_refill_reads_the_lists_of_parts_from_a_mounted_disk` in `tests/operations/test_second_site.py`.
