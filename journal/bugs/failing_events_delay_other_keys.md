# Keys that always got 500 delayed the retry of another key

- **Found by** a tester of replication, a model. Script: `failing_events_delay_other_keys`.
- **Symptom.** With 100 such keys, another key's second attempt came after 96 s instead of 6.
- **Cause.** The webhook counted as down, so its coordinator started one queue per second, in turn.
- **Fix.** It also starts the newest abandoned queue each second, and one success ends the state. A count of failures
  for each key would pick the same queue, but needs memory for the whole backlog. Treating 500 as a refusal would miss
  timeouts and 502, and send 170 requests per second to a receiver in trouble.
- **Cost.** A target that is down gets two attempts per second from each set, instead of one. A key still waits for its
  turn if more than one failing key per second arrives after it.
- **Tests.** `test_keys_that_get_server_errors_delay_no_newer_key` in `tests/clients/test_events.py`.
