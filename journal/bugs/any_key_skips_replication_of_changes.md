# Any key could keep a change from the second site

- **Found by** a tester of access, a model. Script: `any_key_skips_replication_of_changes`.
- **Symptom.** With the header `x-barrow-replication`, also unsigned on a presigned URL, a hold, tag or marker never reached the remote.
- **Cause.** The header needed no right and no signature.
- **Fix.** It must be signed, by a key with `read`, `list`, `write` and `overwrite` on the object's key. Other requests get 403, and the audit line shows the claim. The script was adapted to accept the 403, and then to repeat the change without the header.
- **Cost.** A remote's key that lacks one of those rights stops working. The documented key has them.
- **Tests.** `test_header_of_replication_needs_a_signature_and_rights` in `tests/clients/test_several_sites.py`.
