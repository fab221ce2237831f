# A refused empty PutObject stalled the next upload of boto3 1.35

**Found by:** the clients tester, a model.

**Symptom:** The next PutObject on the connection ran into a read timeout of 60 s.

**Cause:** That botocore keeps a status that it gets instead of `100 Continue` for the connection's next response. A refusal closed the
connection only if it left a body unread.

**Fix:** An error also closes the connection of a request that has `Expect` and an empty body. Sending `100 Continue` first would have needed a permit.

**Cost:** One new connection.

**Test:** `refusal_that_replaces_continue_closes_the_connection_of_an_empty_body` in `crates/barrow/tests/cluster/s3_api/framing.rs`.
