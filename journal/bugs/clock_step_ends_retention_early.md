# A jump of all clocks by under 5 minutes ended a retention early

**Found by** the operator tester, a model. The documents admitted it.

**Symptom.** All clocks jumped 280 s ahead. DeleteObject then deleted a COMPLIANCE version 265 s before its date.

**Cause.** The wall clocks were trusted within 5 minutes of the counted time, because that lags after every outage.

**Fix.** A node also follows each set's clock with its monotonic clock, and ends no period by a jump of over 5 s that it has seen.
`confirm-clock` accepts the jump.

**What remains.** A node that first reads the set's clock after the jump accepts up to 5 minutes. For it, the jump and an outage of
that length leave the same registers and clocks. Refusing both would make retentions end late after every restart of a cluster.

**Cost.** After a jump, each write reads one more register until the slew of 0.1% or `confirm-clock` has made up for it.

**Test.** `jump_of_less_than_five_minutes_ends_no_retention`.
