# A retention until the largest date stayed pending

- **Found by** a tester of the clients, a model. Script: `maximum_retention_is_never_replicated`.
- **Symptom.** With Python's `datetime.max`, status said "differs in its retention" for good.
- **Cause.** The date is rounded up into the year 10000, but a request can only say 9999.
- **Fix.** The comparison ends at the last second of 9999. Limiting the parser would have missed the stored dates, and
  refused the same date as a shortening.
- **Cost.** None.
- **Tests.** `test_retention_until_the_largest_date_is_verified` in `tests/clients/test_faulty_targets.py`.
