# Idle connections keep their read buffers

- **Found by** the client tester, a model.
- **Symptom.** 3,000 idle connections held 1.4 GiB after one DeleteObjects of 1 MiB each.
- **Cause.** The buffer was freed only after a response without a body.
- **Fix.** It is freed once any response to a large request has been flushed. The same connections hold 172 MiB.
- **Tests.** `idle_connections_keep_no_buffer_of_a_large_document`. It failed before the fix, and the tester's script now passes.
