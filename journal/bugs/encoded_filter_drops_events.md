# A URL-encoded notification filter selected nothing

- **Found by** a tester of the clients, a model. Script: `encoded_filter_drops_events`.
- **Symptom.** The prefix `reel+1/`, which Amazon S3 requires for `reel 1/`, was accepted and gave no event.
- **Cause.** The key was compared with the undecoded value.
- **Fix.** Either reading selects a key. Decoding alone would have changed stored rules, and those written for MinIO.
- **Cost.** A rule with `+` or `%` selects more keys than before.
- **Tests.** `test_filter_matches_literally_or_encoded_like_a_form_field` in `tests/clients/test_events.py`.
