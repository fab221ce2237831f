# Requests that the HTTP parser refused had no audit line

- **Found by** the versions tester, a model.
- **Symptom.** A request with oversized headers got 431, and the audit log had neither a line nor a gap.
- **Cause.** hyper answers such a request before any handler runs.
- **Fix.** A connection that ends with a parse error writes a line with the client's address and the error.
- **Tests.** `request_that_the_parser_refuses_has_an_audit_line` in `s3_api/framing.rs`.
