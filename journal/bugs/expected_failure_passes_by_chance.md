# An expected failure passed by chance, and failed CI

- **Found by** CI: `new_keys_leave_a_home_without_a_reserve` "did not panic as expected", once.
- **Cause.** The test's set-up, not the product. It computed the disks' capacity from one reading of the set's `load.free_bytes`, and took a missing value for 0. A status has no such value
  if the set's summary is late, and the value is 0 if no member answers within 1 s. The disks then kept 10 MiB instead of 248 KiB. With that value forced, all three writes succeed,
  which is the symptom. A leftover second copy of a shard on two disks would have the same effect. Neither was seen to happen by itself.
- **Wrong guess.** A background release. Over 70 s, no disk's available bytes changed by 1 KiB.
- **Fix.** The set-up waits until each disk has one shard and no temporary file, takes each disk's own report from one complete status, and checks the resulting space. It also waits out
  the second for which a gateway trusts ample space. Two passing tests shared that set-up, and one of them could time out for the same reason.
- **The other expected failures** were read for such races. Ten can miss their bug in one trial, for example after a 503 or an early repair, and so can the slow refusal of s5cmd.
  They now require the promise in each of 4 or 5 trials, and end at the first violation. That is stricter, and costs no time while the bug exists.
  `nine_disks_hold_a_master_...` counts disks instead of files. The simulation and the model of admission use no real time.
- **The product bug** stays open: a home [must store a forward](expanded_cluster_answers_507.md).
