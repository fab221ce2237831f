# A corrupt database kept a nearly full disk out of its set

- **Found by** a tester, a model. Script: `corrupt_database_blocks_full_disk`.
- **Symptom.** The disk stayed blank with "the disk is full", and status advised nothing.
- **Cause.** `registers.redb.corrupt` kept the space that the catch-up needed.
- **Fix.** A catch-up that runs out of space deletes that file, which no code reads. Status calls a disk full if that is not enough. Orphaned
  databases stay, because salvage reads them.
- **Test.** `corrupt_database_yields_its_space_to_the_catch_up`.
