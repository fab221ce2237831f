# Salvage hung if the node that ran its calls froze

**Found by:** the recovery tester, a model.

**Symptom:** After a SIGSTOP of that node, the command waited for its timeout of 12 hours.

**Cause:** The command watched the node only during calls that read.

**Fix:** The calls of `salvage`, `reset-set` and `erase-retired` are repeatable, so they move to another node, and fail after
the third. A node that reads an old disk on another node watches that one too, instead of waiting 10 minutes.

**Cost:** One probe a second during a long call.

**Test:** `salvage_leaves_a_node_that_freezes_during_its_call` in `crates/barrow/tests/cluster/salvage_damage.rs`.
