# One stalled disk hung its whole node

- **Found by** the history tester, a model.
- **Symptom.** A disk stalled while a checkpoint enlarged its database. After the next listing, the node answered nothing.
- **Cause.** A scan held the lock of the logged registers while it waited for redb, and tasks take that lock on the runtime's threads.
- **Fix.** The scan starts its transaction without the lock, and repeats that if a checkpoint has ended meanwhile. No other lock of the registers that tasks take is held during I/O.
- **Tests.** `scan_during_a_stalled_resize_blocks_no_task` in `disk/src/tests/root_files.rs`.
