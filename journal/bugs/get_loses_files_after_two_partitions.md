# A running GET did not survive an overwrite and two successive faults

- **Found by** the record tester, a model.
- **Symptom.** The gateway's link to one node was down for 50 s, and then another node stopped. The download of the overwritten object broke, although 9 disks were always reachable.
- **Cause.** Each disk deleted its files when its own lease had ended.
- **Fix.** A disk deletes only after 4 others have answered that they have no lease either. A reader reaches at least one of those 5. Without 4 answers, the next sweep tries again.
- **Cost.** Each disk makes 4 calls without I/O for each deleted object, from cluster version 4.
- **Tests.** `download_survives_an_overwrite_on_disks_that_its_leases_did_not_reach` in the simulation's `scheduled/reads.rs`.
