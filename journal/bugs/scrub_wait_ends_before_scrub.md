# `scrub --wait` succeeded without a scrub

- **Found by** the operator tester, a model.
- **Symptom.** The command exited with 0 if the disk was not open yet, or if its node restarted during the pass.
- **Cause.** It waited only until no pass was running, and a request lives in the memory of one opening.
- **Fix.** Each pass has a random id, and a disk reports the last one that skipped no file. The command waits for an id that it did not see at first, repeats a lost request, and names the disks that it gave up on.
- **Tests.** `scrub_that_a_restart_interrupts_is_repeated_before_the_command_succeeds` in `scrub_control.rs`.
