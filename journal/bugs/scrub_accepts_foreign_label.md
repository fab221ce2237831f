# Scrub accepted the label of another disk

- **Found by** the fixes tester, a model.
- **Symptom.** A running disk's label was overwritten with another's. Scrub and status exited with 0, and the disk was `foreign` after a restart.
- **Cause.** Scrub only decoded the label.
- **Fix.** It compares the label with the one in memory.
- **Tests.** `scrub_replaces_the_label_of_another_disk` in `scrub_control.rs`.
