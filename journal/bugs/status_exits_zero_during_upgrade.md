# Status exited with 0 with 9 shards on nodes of 0.2.0

**Found** by the operator's tester, a model.

**Symptom.** The new command exited with 0 while 3 disks were still writing an acknowledged part.

**Cause.** Release 0.2.0 ignores the missing shards of a part for 30 s, and the command passed its report on.

**Fix.** If a set has no upgraded node and an upload is open, the command asks again 36 s after its start.

**Cost.** That wait, until each set has an upgraded node.

**Test.** `new_commands_count_recent_parts_before_any_node_is_upgraded` in `tests/cluster/stored_formats/upgrade.rs`.
