# A restart hid open uploads from a quota

- **Found by** the tester of the limits, a model. Script: `restart_hides_open_uploads_from_quota`.
- **Symptom.** After a restart of a set's first node beside 6,000 open uploads, a full bucket accepted writes, and `usage` exited with 0 and too low a total.
- **Cause.** A new coordinator waits only 4 s for its examinations, and reported the uploads that it knew by then as all.
- **Fix.** While an upload is unexamined, a report is at least the set's previous one, which the coordinator asks its peers for. `usage` exits with 2, and that of a
  prefix gets 503. Sending no report would let objects grow unseen, and fail the writes of a cluster with one set after 20 s.
- **Cost.** Meanwhile a deletion frees no quota, and writes to a bucket with a new quota get 503.
- **Test.** `restart_of_the_coordinator_omits_no_open_upload` in the simulation.
