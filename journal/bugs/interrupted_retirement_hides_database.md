# A power failure during a reset hides a survivor's records

- **Found by** simulation seed 620395 on a927972.
- **Symptom.** After the reset, the set lacked a revocation that its only survivor had. The key stayed suspended, and no file was deleted.
- **Cause.** Power failed between the moves of the survivor's database and of its label. The next reset put the label into another retired directory, and ignored the database in the unlabelled one.
- **Fix.** None yet.
- **Tests.** None yet.
