# `renew-authority --remove-old` succeeded too early without `tls.s3`

- **Found by** the operator tester, a model.
- **Symptom.** The command exited with 0 although no node had loaded its new certificate. A node with the new files then answered 503.
- **Cause.** It checked the certificates only by calling the S3 ports.
- **Fix.** It also makes a TLS handshake with each RPC port, and refuses a configuration that lacks nodes.
- **Tests.** `old_authority_stays_while_an_rpc_port_has_its_certificate`.
