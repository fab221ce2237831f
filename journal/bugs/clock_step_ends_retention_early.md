# A jump of all clocks by under 5 minutes ended a retention early

**Found by** the operator tester, a model. The documents admitted it.

**Symptom.** All clocks jumped 280 s ahead. DeleteObject then deleted a COMPLIANCE version 265 s before its date.

**Cause.** The wall clocks were trusted within 5 minutes of the counted time, because that lags after every outage.

**Fix.** A period ends only by the counted time, once the wall clocks differ from it by over 5 s. A node takes that time from the members'
memory, so a rolling restart loses none. A first fix ignored only the jumps that a node had seen, which left the bug after a restart.

A jump during a restart of all nodes and an outage of that length leave the same registers and clocks. Success is wrong after the one and
403 after the other, so a request that depends on the difference gets 503, up to 5 minutes. `confirm-clock` ends that.

**Cost.** After a restart of all nodes of a set, periods end late by the outage plus up to a minute, and each write reads one more register. The slew of
0.1% or `confirm-clock` ends both. A tester found that the rolling upgrade also loses up to a minute, because older
programs do not tell their count. There is one new message, `disk.read_counted_time`.

**Tests.** `jump_of_less_than_five_minutes_ends_no_retention`, `small_jump_during_a_restart_ends_no_retention` and
`only_a_restart_of_all_members_makes_the_time_uncertain`.
