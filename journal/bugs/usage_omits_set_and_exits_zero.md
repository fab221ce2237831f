# `usage` omitted a set without a quorum, and exited with 0

**Found** by the operator's tester, a model.

**Symptom.** While only 3 outdated disks of a set were up, `usage` printed no objects and no unavailable set.

**Cause.** It tested only whether any disk had answered, which one that is catching up does.

**Fix.** A set's status has `may_omit_keys` if its reporter could not bring its index up to date, and `usage` then exits with 2. `at-risk` now also
calls its list incomplete while too many disks have pending checks. Neither has a cost.

**Test.** `usage_fails_while_only_outdated_disks_of_a_set_answer` in `tests/cluster/usage.rs`.
