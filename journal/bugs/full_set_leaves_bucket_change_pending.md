# A full set refused large bucket settings

- **Found by** the fourth client tester, a model, by reading.
- **Symptom.** A set without a reserve could not store lifecycle rules of over 1 KiB. By reading, a change that another set had begun would stay pending.
- **Cause.** The disks refused that growth of the bucket's record.
- **Fix.** They accept any change of an existing bucket's record, whose size is bounded.
- **Test.** `set_without_a_reserve_stores_large_lifecycle_rules` in the cluster tests' `full_disks.rs`.
