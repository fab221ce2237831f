# A pause of 2 s made masters fail minutes later

- **Found by** a tester of 0.5.0, a model. Script: `short_pause_fails_masters_minutes_later`.
- **Symptom.** With 96 s of backlog, one pause of the node that keeps the queue failed 4 to 43 of 120 masters, from 2 minutes later.
- **Cause.** The queue took every body that left after 25 to 44 s for a client with a short timeout, and halved that upload's timeout for good. Bodies also leave when their gateway changes the host.
- **Fix.** Only the gateway reports that a client has left, and the estimate ends when a body of the upload outwaits it. [short-timeouts.md](../short-timeouts.md) has the options.
- **Cost.** One more message, which 0.5.0 ignores. During an upgrade, a queue learns nothing from gateways of the other release.
- **Tests.** `bodies_that_leave_the_queue_briefly_need_no_third_attempts`, `newest_uploads_survive_whatever_timeout_their_clients_have` and `timeout_applies_until_a_body_of_the_upload_outwaits_it` in `crates/admission`.
