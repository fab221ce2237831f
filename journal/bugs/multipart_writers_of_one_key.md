# Creates of a contended key failed all 3 attempts

- **Found by** the third history tester, a model, as a lead.
- **Symptom.** 200 clients uploaded one key in a loop, with fsyncs of 20 ms. In 150 s, 56 Creates failed 3 times. A few Completes got 503.
- **Cause.** A Create has 25 s, so its node goes first in the register's queue. But on that node it waited behind every earlier change. Complete repeated a publication
  that had timed out in that queue, but not the start of its epoch.
- **Fix.** An urgent change also overtakes the others on its node, which get one turn between the urgent ones. Complete repeats both steps.
  In one run through 12 nodes and one through 2, no call failed twice.
- **Cost.** The key's rate of changes does not rise, so the wait moves to Complete: up to 142 s. Its timeout is 6 hours, and stock AWS clients get an early 200.
  307 uploads finished instead of 389, but the machine had three times the load.
- **Test.** `creates_overtake_the_changes_that_wait_on_their_node` in the simulation's `scheduled/hot_keys.rs`.
