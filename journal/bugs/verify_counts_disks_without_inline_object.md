# `verify` and `inspect` count disks that lack an inline object

- **Found by** the operator tester, a model.
- **Symptom.** Both reported 12 holders for a small object that 3 read-only disks had missed.
- **Cause.** `verify` checked only that the register was readable, and `inspect` only that the disk served.
- **Fix.** Both read each member's copy of the key's and the version's register. If the object is replaced meanwhile, they fail and can be repeated.
- **Tests.** `disks_that_missed_an_inline_object_are_not_counted`. It failed before the fix, and the tester's script now passes.
