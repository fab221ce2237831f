# Status ignored a truncated label or register database

**Found** by a tester of the fixes, a model.

**Symptom.** Status exited with 0 after either file was truncated. A restart and 4 emptied disks then lost the set.

**Cause.** [The watches](status_ignores_file_lost_while_running.md) cover only uploads, and the check of the volume compared only names.

**Fix.** That check, which every report makes, also compares sizes. A label that has shrunk is verified and rewritten. A database or
log that has shrunk is reopened, and catches up. A watch could not tell another program's writes to those two from the node's own.

**Cost.** Three `stat` calls per check.

**Test.** `truncated_label_and_database_are_restored_before_status_is_healthy` in `tests/cluster/repair/external_changes.rs`.
