# A disk that could not write did not serve after a restart

- **Found by** the core tester, a model.
- **Symptom.** A disk that clients had filled stayed "catching up" after a restart. With 4 other disks down, GET answered 503. A read-only disk did not open at all,
  and an open one stopped counting once any peer had restarted.
- **Cause.** A starting disk voted only after it had stored every change that it lacked, and its peers needed it to store their start numbers.
- **Fix.** A disk whose catch-up fails for lack of space or with `EROFS` votes in one-round reads and listings, and serves shards. That is safe even after a rollback: it then
  stays one of the 4 state losses that 8 votes mask. It takes no part in changes or in proofs of a loss. A read-only file system is opened without any write, and keeps start numbers
  in memory. Peers do not count those toward the 8 that a vote in changes needs.
- **Cost.** A JSON field, `serves_only_reads`. A read-only disk helps its peers start only in cluster version 4.
- **Tests.** `full_disk_serves_after_it_is_reopened`, `read_only_disk_starts_with_seven_others_and_recovers` on real XFS, and `scheduled/read_only_disks.rs`. The simulation makes drives read-only at random.
