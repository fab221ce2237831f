# A reset took an I/O error for a survivor without records

**Found by:** simulation seed 500581 on 748627b.

**Symptom:** A key was absent after a second reset, although the only survivor had it.

**Cause:** That drive failed every operation for 260 ms. The reset repeated its read for 110 ms, took the database for one on a bad
sector, and activated an empty successor. Reading the code found the other rows.

| Error that passed for absence | Fix |
|---|---|
| Of a survivor's database | The reset fails unless 4 others are readable. After that check, any I/O error fails it at once, before it can store an outdated value |
| The same, cached by the node for as long as commands were repeated | Each command opens the database again |
| Of a survivor's retired label | The name of the directory and the disk's position identify it |
| Of the label of a disk that may not be retired yet | The reset fails |
| Of the database of a disk without a label, which was then retired without a generation for good | The disk's retirement fails |
| Of a database that was set aside, beside a partial one | The error is returned |
| Of old disks after a salvage had listed their keys | The command exits with 2 |

**Cost:** With fewer than 4 readable survivors, one with a lasting bad sector in its database must be exchanged before the reset ends.

**Tests:** `reset_waits_for_the_database_of_its_only_survivor` and the three after it in `testing/simulation/src/scheduled/resets.rs`.
The fourth to sixth rows have no test.
