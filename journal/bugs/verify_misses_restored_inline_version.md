# `verify` misses an inline version that becomes current

- **Found by** the fix tester, a model.
- **Symptom.** 13 of 400 commands called an intact version degraded or at risk while a client removed the delete marker above it.
- **Cause.** The [check of inline copies](verify_counts_disks_without_inline_object.md) read the two registers once, and the version moved between those reads.
- **Fix.** It repeats the reads for 2 s before it reports a copy as missing.
- **Tests.** `version_that_moves_between_its_registers_is_counted`. It failed before the fix, and the tester's script now passes.
