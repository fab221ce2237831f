# Audit lines had the date of a clock that their node knew to be wrong

- **Script.** `wrong_clock_misdates_audit_lines`
- **Found by** the tester of studio administration, a model.
- **Symptom.** With one node 10 minutes ahead, a download was dated after the revocation of its key.
- **Cause.** The audit log used the logging library's default timer.
- **Fix.** Its lines have the median of the node's and its peers' clocks, if that differs from the node's own by over 2 s. [The other uses of that clock](../own-wall-clock.md) were reviewed.
- **What remains.** The lines of a start precede the first reading of a peer's clock.
- **Cost.** One uncontended lock and a sort of at most 12 times for each line.
- **Test.** `lines_of_a_node_with_a_wrong_clock_have_the_time_of_its_peers`.
