# No master reached a remote behind nginx

- **Found by** a tester of the clients, a model. Script: `remote_behind_nginx_gets_no_master`.
- **Symptom.** Objects from 1 MiB stayed `PENDING` with `SignatureDoesNotMatch`.
- **Cause.** The client signed `Expect`, which nginx answers itself and removes. The AWS SDKs never sign it.
- **Fix.** The header is added after the signature.
- **Cost.** None.
- **Tests.** `test_large_bodies_pass_a_proxy_that_removes_expect` in `tests/clients/test_faulty_targets.py`.
