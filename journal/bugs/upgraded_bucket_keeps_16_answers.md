# A bucket kept only 16 answers after the upgrade from 0.2.0

- **Found by** the simulation, with seed 7000162. The simulation tester, a model, showed it on real processes.
- **Symptom.** A delayed attempt restored a deleted lifecycle rule after 16 changes without an invocation id.
- **Cause.** The log took its limit from its entries, and those of generated ids look like entries of cluster version 2.
- **Fix.** A change that stores the record in version 3 uses the limit of version 3, and a longer log is never cut back. It costs nothing.
- **Test.** `changes_without_attempts_displace_no_answer_after_an_upgrade` in `bucket/tests.rs`. The tester's script waited for write version 3, and was adapted to accept 4.
