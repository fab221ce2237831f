# `can-stop` let the ninth holder stop if it had just restarted

**Found** by the operator's tester, a model.

**Symptom.** Objects had 9 holders, and `can-stop` refused one of them. After that node's restart it approved, with "at least 8 live holders".

**Cause.** A stop that takes no holder needs only 8 others. That was decided from the disks that are known to be holders, which omit an unchecked one.

**Fix.** It is decided from the members that are not known to lack the object or part, whether they are live or not.

**Cost.** While data has 8 live holders, stopping a node whose disk is out of service and may have it needs `--min-holders 8`.

**Test.** `ninth_holder_cannot_stop_while_it_checks_its_files` in `scheduled/holder_counts.rs`.
