# A node waited for its own ticket, and the first writers of a burst starved

- **Found by** the simulation. `creates_and_puts_overtake_the_deferrable_changes_of_their_node` failed with `Contended` on 2 of 24 seeds, and on about 5 of 30 at other commits.
- **Wrong guess.** That the node had not marked the register as contended, and so had 20 s instead of 50 s. A print showed that it had, in all 24 seeds.
- **Cause.** A proposer gave up its ticket and the node's lock together. The call that removes the ticket and the first poll of the next proposer then raced to the
  queue's member. If the poll won, the proposer saw a ticket ahead of its own, concluded that another node had proposed, and discarded the round that it could
  have continued. A third of the changes thus had two phases. The test's 160 changes took 45 to 50 s of their 50 s.
- **Fix.** A node has one ticket per register at a time: the next is requested once the previous has left the queue. That costs one round trip and no disk access.
- **Not built.** One ticket id per node. A late removal would then take the next proposer's position.

| In the simulation | Before | After |
|---|---|---|
| Prepare phases of 100 changes by one node, 8 seeds | 25 to 35 | 1 to 3 |
| Duration of the 160 changes | 45.5 to 49.9 s in 8 seeds | 35.6 to 45.5 s in 40 seeds, median 38 s |

## The first writers of a burst

A [tester](../testers/fixes13.md) had seen 25 to 44 of 180 writers of one key get 503, all from the first second. That had another cause in the same code.

- **Cause.** A proposer chose its queue and its timeout once, on arrival, when nobody knew yet that the key was contended. Later writers skipped that queue.
- **Fix.** All ordinary proposers use one queue. A deferrable one decides only when its turn has come whether it waits for them. A waiting proposer extends its timeout once
  the register becomes contended.
- **Tests.** `consecutive_changes_of_one_node_skip_the_prepare_phase_of_a_contended_key` and `writers_that_arrive_before_their_key_is_contended_succeed_at_their_first_attempt`.
  Each failed on 8 of 8 seeds with the wait for the ticket and the extension of the timeout removed. The tester's script was not run again.
- **Left.** On a single node no register counts as contended, so Completes still take every second round from Creates. And a key still makes one change per round.
  Applying all waiting changes of a node in one round would remove both limits, and the classes of proposers with them.
