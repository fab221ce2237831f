# Logged answers used a full set's reserve

- **Found by** a developer, a model.
- **Symptom.** On a full set, each change of a lock and each deletion of a deleted key took about 100 bytes of the reserve, without a limit.
- **Cause.** A key's record logs the answer to each request with an invocation id, and such a change counted as essential.
- **Fix.** A change that logs an answer and frees nothing is refused like a [delete marker](delete_markers_block_all_deletions.md). Releases of legal holds,
  and keys with an open upload, are exempt. The deletion of an absent version logs nothing, because every attempt gets the same answer.
- **Cost.** Below 5/16 of the reserve these requests get 507 unless the object is large, also instead of a 403 or 412.
- **Not covered.** Exempt requests still log up to 1,536 answers for each key, and stale ones up to 1,024 refusals. A lock without an invocation id adds a few bytes once.
- **Test.** `logged_answers_leave_the_space_that_deletions_need` in the cluster tests' `full_disks.rs`.
