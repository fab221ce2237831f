# A node of spares without `--rack` let one rack stop writes

- **Found by** a tester, a model. Script: `spare_node_without_rack_stops_writes`.
- **Symptom.** It took a fourth disk of a set into its real rack.
- **Cause.** Such a node counts as a rack of its own, and the check of the tolerance sees only nodes with sets.
- **Fix.** In a cluster with racks, `expand --as-spares` refuses added nodes without one.
- **Test.** `nodes_of_spares_need_a_rack_if_the_cluster_has_racks`.
