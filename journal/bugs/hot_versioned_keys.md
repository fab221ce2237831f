# Writers of one versioned key pre-empted each other

- **Found by** the load tester, a model.
- **Symptom.** With 16 writers on 2 keys of a saturated set, uploads failed 3 attempts, and HEAD took over 20 s or got 503.
- **Cause.** Many rounds took 2 s there, and the backoff's window is at most 2 s, so 12 nodes kept pre-empting each other. A read of an unsettled register
  waited behind its node's writers.
- **Fix.** A node that has lost 0.5 s on a register waits in a queue on one member, with 50 s instead of 20 s. A read keeps polling while its write-back waits.
- **Failed attempts.** The queue alone failed about as many requests, which now timed out in it. With 50 s, Creates still met their own deadline of 25 s, so they go first.
- **Cost.** One new call, `register.poll_queue`, from cluster version 4. The queue does not raise the key's rate of changes, and Completes wait longer. With 48 writers on fast disks,
  one run on a busy machine made 760 writes in 20 s instead of 1,048.
- **Test.** `every_writer_of_a_versioned_key_succeeds_at_its_first_attempt` in the simulation's `scheduled/hot_keys.rs`.

The tester's script, in two runs each on a busy machine:

| | Before | After |
|---|---|---|
| Uploads that failed 3 attempts | 0, 1 | 0, 0 |
| Failed attempts | 17, 22 | 5, 5 |
| Slowest HEAD | 23 s, 22 s | 2.3 s, 2.2 s |
| Median and slowest Complete | 17 and 96 s, 19 and 89 s | 36 and 158 s, 42 and 153 s |
| Finished uploads | 45, 41 | 39, 35 |
