# A bad sector in a used database page kept its disk out of service

- **Found by** the disks tester, a model.
- **Symptom.** The disk stayed "catching up", and was `failed` after a restart.
- **Cause.** Only wrong bytes led to a new database. A drive reports media damage as `EIO`.
- **Fix.** A bad sector in the label, database or log reads as zeros, so the existing recovery applies. Treating every `EIO` so would discard the registers of each disk behind a failing controller. A page must therefore fail 16 times, with a successful read of the same device after each.
- **Cost.** On a drive that takes seconds to fail a read, each bad sector delays the opening by minutes.
- **Tests.** `disk_opens_with_a_bad_sector_and_keeps_its_shards` and `device_that_fails_all_reads_for_a_time_loses_nothing` in `disk/src/tests/root_files.rs`.
