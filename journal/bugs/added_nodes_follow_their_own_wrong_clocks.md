# Added nodes with one wrong clock refused correct clients

- **Script.** `added_nodes_with_wrong_clocks_refuse_clients`
- **Found by** the tester of the operator's tools, a model.
- **Symptom.** They answered 403, or served expired URLs. They passed their health check, and status blamed their firewall.
- **Cause.** A node compared its clock only with those of its own sets, and an expansion shares no set with older nodes.
- **Fix.** A survey also asks up to 48 other nodes, with a new call of cluster version 6. And a set does not join while its clock differs from the cluster's by over a minute.
- **Why both.** The survey alone would let a large expansion outvote the correct nodes, which were unaffected before, and the added set would store wrong dates and retentions.
  The refusal alone misses clocks that go wrong later.
- **Rejected.** Asking only set 0, whose few nodes would decide for all. A random sample, in which a wrong third wins now and then. Every n-th node, which can select one rack.
- **Cost.** Up to 48 further small calls from each node every 3 s. In a cluster of over 60 nodes, a node's own set has a fifth of the votes.
- **Tests.** `added_nodes_whose_clocks_are_all_wrong_follow_the_cluster`. The simulation's `added_set_counts_from_the_time_of_the_earlier_sets` needed such a join. It now requires the refusal,
  then gives all nodes the wrong clock, and keeps its assertion.
