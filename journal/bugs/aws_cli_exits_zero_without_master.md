# AWS CLI 2 exits with 0 although its upload has failed (partly open)

- **Script.** `aws_cli_exits_zero_without_master`
- **Found by** the tester of the clients, a model.
- **Symptom.** `aws s3 cp` 2.36.47 printed nothing and exited with 0, and the key was 404: behind HAProxy without TLS while all nodes were down, or with a paused node.
- **Cause.** `_is_precondition_failed` in the CLI's `customizations/s3/results.py` raises an exception for an error without a response, so the failure is never recorded. HAProxy accepted and closed each connection while no node was up.
- **Fix.** Without TLS, the generated configuration answers 503 while no node is up. With TLS, a closed connection fails the handshake, which the CLI reports. HAProxy never terminates TLS.
- **What remains.** A last attempt that times out on a paused node, or whose node dies. Nothing that runs can answer it, so only the CLI can be fixed.
- **Cost.** None.
- **Tests.** `test_requests_get_503_while_no_node_is_up`. `test_aws_cli_reports_an_upload_whose_connections_are_closed` is expected to fail.
