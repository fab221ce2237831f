# A power failure during a reset hid a survivor's records

- **Found by** simulation seeds 620395 on a927972 and 804668 on defff8e.
- **Symptom.** After the reset, the set lacked a revocation or a key that its only survivor had. No file was deleted.
- **Cause.** A retirement moves the database, its log, the uploads and the label with one rename each. After a crash between two, the node
  could open the disk again and create the moved files anew. The next reset then found those names taken, and put the label into another
  retired directory. It ignored the database in the unlabelled one.
- **Fix.** Before its first move, a retirement creates a token that names its directory. A node finishes such a retirement before it opens the disk.
  Earlier releases take the token for that of an opening and remove it, so it never outlives a later use of the disk.
  A retirement that 0.3.0 has left in two directories stays so; salvage uses its shards.
- **Tests.** `power_failure_during_a_retirement_hides_no_file` and `..._of_an_unlabelled_disk` in `testing/simulation/src/scheduled/resets.rs`
  cut the power at every step, and keep none, some or all of the unsynced changes. They assume that a rename loses no file.
  The simulated drives of random seeds can drop an unsynced rename from both directories, so a rare seed may still show this symptom.
