# GetObjectAttributes appended `-N` to a composite checksum

- **Found by** the clients tester, a model.
- **Symptom.** AWS's sample verifier would call an intact master different.
- **Cause.** The operation shared its formatting with Complete and HeadObject.
- **Fix.** It omits the suffix.
- **Cost.** ceph/s3-tests expects the suffix, as Ceph sends it, so 3 of its tests fail: 235 of the selected 267 pass, against 238 with 0.3.0.
- **Tests.** The test of composite checksums in `tests/clients/test_api.py`.
