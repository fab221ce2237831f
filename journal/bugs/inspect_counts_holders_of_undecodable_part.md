# `inspect` showed 12 holders for an undecodable version

- **Found by** the tenth tester of the fixes, a model.
- **Symptom.** It printed `Holders 12 of 12`, while `at-risk` listed the version with 0.
- **Cause.** It did not read the members' records of undecodable parts.
- **Fix.** It shows no holder for a recorded part, or for an object or open upload that uses one.
- **Tests.** `status_reports_a_part_that_cannot_be_decoded` in `integrity.rs`, and `part_that_a_rebuild_cannot_decode_is_refused_until_it_is_sent_again`.
