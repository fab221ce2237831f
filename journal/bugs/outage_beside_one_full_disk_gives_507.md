# An outage beside one full disk gave reads and deletions 507

- **Found by** the history tester, a model.
- **Symptom.** With one full disk and 3 or 4 unavailable ones, GET, listings, deletions, tags and CreateBucket got 507.
- **Cause.** A round of a register failed with `StorageFull` if any of its failures was a full disk. Only uploads verified that.
- **Fix.** Every change of a register [verifies it](restart_beside_two_full_disks_gives_507.md), and a read never returns it. Such a read gets 503:
  the full disk never stored the register, so only 7 reachable disks have it.
- **Test.** `outage_beside_two_full_disks_is_not_reported_as_a_full_set` in `full_disks.rs`.
