# An upgrade under wrong clocks raised the counted time

- **Found by** simulation seed 620344 on a927972e.
- **Symptom.** All clocks were 10 years ahead during an upgrade from 0.2.0. A lifecycle rule gave a new object a delete marker.
- **Cause.** Since 59c773ad, each start of a node raised an existing counted time to the clock of the set while most members ran 0.2.0. No release has that commit.
- **Fix.** That part of the commit is undone, so [periods end late after a rollback](rolled_back_node_leaves_stale_counted_time.md) again.
- **Test.** `upgrade_of_a_second_node_under_wrong_clocks_keeps_the_counted_time` in `scheduled/clock.rs`.
