# The runbook's retirement of a node was refused

- **Found by** a tester, a model. Script: `runbook_retirement_is_refused`.
- **Symptom.** `drain` found no spare within the limit of 3 disks per rack.
- **Cause.** The example put the new machine into rack4. That is the rack of store7 in the test's small site, but the guide puts it into rack1.
- **Fix.** The runbook says to use the old node's rack, and prints rack1.
- **Test.** `test_node_is_retired_in_favour_of_a_single_new_one`. The script now takes the rack from the runbook.
