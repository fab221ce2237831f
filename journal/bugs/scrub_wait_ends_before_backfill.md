# `scrub --wait` ended before an open upload was repaired

- **Found by** the third operator tester, a model, in 7 of 24 runs.
- **Symptom.** Scrub discarded a shard of an open upload, and the command exited with 1. Backfill repaired the part seconds later.
- **Cause.** The command waits by samples of the status, which do not examine an upload again within 4 s. Its final verdict does, and was the first to see the loss.
- **Fix.** If the verdict shows an upload that backfill can repair, the command waits again, at most twice.
- **Test.** `scrub_waits_for_the_backfill_of_a_damaged_part` in `scrub_control.rs`.
