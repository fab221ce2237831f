# `compare` listed the first copy of a repeated version

- **Found by** the model of replication, once an exception that had hidden it was removed. It has no script.
- **Symptom.** In a chain to MinIO, the middle site listed `tags` or `legal hold` although the sites agreed. `--requeue` would have put the hold on the first
  copy, which no later release reaches.
- **Cause.** The middle site has two versions of one origin, and compared the older one's copy with the newest attributes of both.
- **Fix.** A version leaves an attribute to the one that has the newer state.
- **Test.** `later_changes_of_a_repeat_leave_no_difference_in_its_first_copy`.
