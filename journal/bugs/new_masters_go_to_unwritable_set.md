# Create moved new masters to a set that could store no part

- **Found by** the fifth history tester, a model.
- **Symptom.** A set had 3 stopped nodes and 1 full disk. It got 12 of 24 new uploads from their healthy home, and their parts got `SlowDown`.
- **Cause.** Placement ignores a set's fullest disk when it measures space, but counted that disk toward the write quorum.
- **Fix.** It no longer counts once it is full.
- **Test.** `new_masters_avoid_a_set_whose_ninth_disk_is_full`.
