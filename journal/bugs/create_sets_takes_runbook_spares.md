# `create-sets` used up the spares that the runbook had added

- **Found by** a tester, a model. Script: `create_sets_takes_runbook_spares`.
- **Symptom.** After the procedures "Spares" and "Add a single node", no spare was left.
- **Cause.** `expand --as-spares` on existing nodes did not raise `cluster.kept_spares`, nor did `--spares` beside `--as-spares`.
- **Fix.** Both do. `create-sets --keep-spares` still uses such disks for growth.
- **Test.** `existing_node_gets_further_spares`.
