# Creates of a contended key failed all 3 attempts

- **Found by** the third history tester, a model, as a lead.
- **Symptom.** 200 clients uploaded one key in a loop, with fsyncs of 20 ms. In 150 s, 56 Creates failed 3 times. A few Completes got 503.
- **Cause.** A Create has 25 s, so its node goes first in the register's queue. But on that node it waited behind every earlier change. Complete repeated a publication
  that had timed out in that queue, but not the start of its epoch.
- **Fix.** The changes of Completes get at most [every second round](puts_starve_completes_of_one_key.md) of their node. Complete repeats both steps.
  In one run, no call failed twice.
- **Failed attempt.** When only Creates overtook, PutObjects waited behind all Completes and failed. The fixes tester showed that in `creates_starve_put_of_contended_key`.
- **Cost.** The key's rate of changes does not rise, so the wait moves to Complete: up to 134 s. Its timeout is 6 hours, and stock AWS clients get an early 200.
  369 uploads finished instead of 389. Beside 12 more clients that put, deleted and aborted, Completes took up to 200 s and two failed twice.
  That run ended after 230 s, so it does not show their third attempts.
- **Test.** `creates_and_puts_overtake_the_deferrable_changes_of_their_node` in the simulation's `scheduled/hot_keys.rs`.
