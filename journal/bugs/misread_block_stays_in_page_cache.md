# A misread block stayed in the page cache

- **Found by** the disks tester, a model.
- **Symptom.** After one wrong read and the loss of 4 other disks, GET answered 503 and repair made no progress, although the stored shard was intact.
- **Cause.** Reads use the page cache, but the check of a reported shard bypassed it.
- **Fix.** Each check first evicts the shard's cached pages.
- **Tests.** `check_of_a_shard_evicts_a_misread_block_from_the_page_cache` in `disk/src/tests/faults.rs`.
