# Three errors at one offset made an object unreadable

- **Found by** the fixes tester, a model.
- **Symptom.** With the same bit wrong in 3 shards, a third of the objects were not repaired. GET got 500, and scrub and status exited with 0.
- **Cause.** The code has a distance of 5, so several choices of 9 blocks can agree. Only the first was checked against the MD5, and scrub ignored the failure.
- **Fix.** Each such choice is checked, and `scrub --wait` fails on a part that none decodes. Status [reports such a part](status_counts_undecodable_part.md).
- **Tests.** `verify_locates_three_equal_errors_at_one_offset` and `status_reports_a_part_that_cannot_be_decoded` in `integrity.rs`.
