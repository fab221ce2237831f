# One wrong clock orders a reset before a forgotten generation

- **Found by** simulation seed 601821 on 748627b.
- **Symptom.** All disks were replaced, and the node that ran the reset was 10 years behind. One old disk returned, and retired the 11 current ones.
- **Cause.** A reset took the time of its generation from its own node. A format used the set's median.
- **Fix.** A reset uses that median too. [Most clocks](clock_orders_generations_wrongly.md) must still be right.
- **Tests.** `reset_through_a_node_with_a_wrong_clock_outranks_the_forgotten_generation`, which failed before the fix.
