# A read-only disk left the read quorum

- **Found by** the disks tester, a model.
- **Symptom.** After ext4 made a disk read-only, any write to its set left it "catching up" for good.
- **Cause.** A failed write ends the opening of the register database, and the next opening needs to write.
- **Fix.** `EROFS` fails only the change. The disk keeps its vote, like a disk that is full.
- **Tests.** `read_only_disk_refuses_changes_but_keeps_its_vote` in `disk/src/tests/root_files.rs`.
