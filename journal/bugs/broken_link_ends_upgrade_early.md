# One node's view ended an upgrade, and locked out running nodes

**Found by** the operator tester, a model. A later one found two more triggers: a power failure after which 4 old nodes start a
minute late (`power_failure_during_upgrade_stops_writes`), and a refused `reset-set` while the last old node restarts
(`refused_reset_ends_upgrade`).

**Symptom.** One upgraded node could not call the nodes of 0.2.0, which all others reached. It raised the cluster version. The old
nodes were then refused for good, writes got 503, and no node could be rolled back.

**Cause.** A node decided absence from its own calls, and accepted a rise that left 8 disks in a set. `reset-set` also skipped the
30 s, before it had checked its arguments.

**Fix.** Before and after the 30 s, every node that answers must fail to reach the absent ones, and none may have had a call from an older
program in between. A set with a disk on an absent node needs 9 open disks. `reset-set` raises the version only if every node answers.

**Cost.** The new call `upgrade.probe_absent_nodes`. A cluster of 3 nodes does not finish its upgrade while one is down.

**Tests.** `testing/simulation/src/scheduled/upgrade.rs`.
