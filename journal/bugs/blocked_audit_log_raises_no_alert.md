# A blocked audit log raised no alert

- **Script.** `blocked_audit_log_raises_no_alert`
- **Found by** the tester of studio administration, a model.
- **Symptom.** While the log's reader hung, none of 1,000 lines was written for 180 s, and `BarrowAuditLogFailing` stayed silent.
- **Cause.** The writer set the gauge when a write returned an error, and a blocked write never returns.
- **Fix.** Another task sets `barrow_audit_write_failed` from the age of the batch that is being written. That covers errors too, so the writer no longer sets it.
- **Cost.** An error shows in the gauge after 5 to 10 s instead of at once.
- **Test.** `reader_that_hangs_raises_the_alert_until_it_reads_again`.
