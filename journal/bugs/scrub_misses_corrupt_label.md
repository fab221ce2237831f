# Scrub verified neither the label, the database header nor the log

- **Found by** the disks tester, a model.
- **Symptom.** After one flipped bit in a label, `scrub --wait` exited with 0. The loss of 4 other disks and a restart then lost the set.
- **Cause.** Scrub read only the database pages that had a checksum, and the header is shorter than a page.
- **Fix.** Each pass reads all three from the device. The label and the log are restored from memory. The header has a checksum like any page.
- **Tests.** `disk/src/tests/root_files.rs`, and `scrub_rewrites_a_corrupt_label` in `scrub_control.rs`.
