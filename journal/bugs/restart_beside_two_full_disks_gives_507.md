# A restart beside two full disks gave a part 507

- **Found by** the history tester, a model.
- **Symptom.** An upload continued on 10 disks. While one node restarted, its part got 507, which stock clients do not retry.
- **Cause.** A failed write counted as refused for space from 2 full disks, which is the threshold for new uploads.
- **Fix.** `explain_full_disk` answers 507 only if fewer disks have room than that kind of write needs. It costs nothing.
- **Test.** `outage_beside_two_full_disks_is_not_reported_as_a_full_set` in `full_disks.rs`.
