# `verify` calls corrupt inline copies intact

- **Found by** the fix tester, a model.
- **Symptom.** With a flipped bit on 5 running disks, `verify` exited with 0. After a restart, GET got 503.
- **Cause.** The caches of the register database answered its reads.
- **Fix.** For an inline object, each disk runs scrub's check of its whole database, because redb does not tell the pages of a value.
- **Cost.** Verifying an inline object reads 12 register databases.
- **Tests.** `verify_command_reads_an_inline_object_from_the_device`. It failed before the fix, and the tester's script now passes.
