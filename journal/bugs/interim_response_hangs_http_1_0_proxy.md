# Parts of the CRT client hung behind an HTTP/1.0 proxy

- **Found by** the clients tester, a model.
- **Symptom.** Behind nginx, AWS CLI 2's parts never finished.
- **Cause.** Those parts get an unsolicited `100 Continue`, which HTTP/1.0 does not have.
- **Fix.** A request in HTTP/1.0 gets no interim response.
- **Tests.** `part_in_http_1_0_gets_no_interim_response` in `s3_api/framing.rs`. The tester's script was lost, so the real proxy was not run again.
