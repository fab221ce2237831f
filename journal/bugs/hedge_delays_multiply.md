# A GET waited for silent disks although 8 others served

**Found by** CI, in `a_read_does_not_wait_for_stalled_disks_or_paused_nodes` on an overloaded machine.

**How it showed.** With 4 silent disks, no byte arrived for 60 s.

**Cause,** by reading. A hedge waited 3 times the window's age, which included the earlier hedges. If 4 in a row were needed, a first
reply of 0.2 s grew to 51 s.

**Fix.** The delay follows the slowest successful read of the window.

**Test.** The simulation's `hedges_that_reach_silent_disks_do_not_multiply_their_delays`.
