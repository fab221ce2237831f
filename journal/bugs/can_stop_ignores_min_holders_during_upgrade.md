# `can-stop` ignored `--min-holders` on nodes of 0.2.0

**Found** by the operator's tester, a model.

**Symptom.** It approved stops that left 8 holders instead of 9, and 10 instead of 11.

**Cause.** Release 0.2.0 checks only for 8, and the command merely printed a note.

**Fix.** The command subtracts the stopping disks from the fewest holders in each set's status. Refusing outright would have
blocked the first step of the upgrade.

**Cost.** It waits [as status does](status_exits_zero_during_upgrade.md), and assumes that every stopping disk is a holder.

**Test.** `new_commands_count_recent_parts_before_any_node_is_upgraded` in `tests/cluster/stored_formats/upgrade.rs`.
