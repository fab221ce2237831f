# `inspect` counted blank disks as holders of an inline object

**Found** by the operator's tester, a model.

**Symptom.** It printed 12 of 12 with 3 emptied disks.

**Cause.** An inline object records no holders, so the command assumed all.

**Fix.** It omits the members that answer that they do not serve.

**Test.** `blank_disk_is_no_holder_of_an_inline_object` in `tests/cluster/status.rs`.
