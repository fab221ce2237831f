# A queued PutObject was dated at its permit

- **Found by** the versions tester, a model.
- **Symptom.** `aws s3 sync` never uploaded a file that had changed, at equal size, while its request waited in the queue.
- **Cause.** `Put::write_body` restarted the time from which the date is derived under each permit.
- **Fix.** `PutRequest::arrival` dates PutObjects and copies. It costs nothing.
- **Test.** `queued_put_is_dated_at_its_arrival` in `s3_api/dates.rs`.
