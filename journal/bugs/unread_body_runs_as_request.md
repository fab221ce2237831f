# An unread body was run as a request

- **Found by** the stress tester, a model.
- **Symptom.** After a response with `Connection: close` to a request whose body was not read, the bytes of that body were parsed and executed.
- **Cause.** The server replaces hyper's state after each large upload, to free its buffer. It also did so after a response that closes the connection, and the new state knew of neither the close nor the body.
- **Fix.** A response that closes the connection keeps hyper's state.
- **Tests.** `unread_body_is_never_parsed_as_a_request` in `s3_api/framing.rs`.
