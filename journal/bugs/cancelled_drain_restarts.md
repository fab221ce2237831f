# A cancelled automatic drain started again

- **Found by** a tester, a model. Script: `cancelled_drain_restarts`.
- **Symptom.** It was back within seconds.
- **Cause.** The timer that had started it kept running.
- **Fix.** That timer ends while the disk has a drain, so the next one needs the whole delay.
- **Test.** `cancelled_automatic_drain_starts_again_only_after_the_delay` in the simulation's `move_obstacles.rs`.
