# An unmount ran on a thread of the runtime

- **Found by** the disks tester, a model.
- **Symptom.** After `umount --lazy` of a slow disk, a GET took 21 s on a node with one worker thread.
- **Cause.** The kernel unmounts a detached file system in its last `close`, and tasks drop descriptors.
- **Fix.** All descriptors of a disk share one more, which is closed last and on its own thread.
- **Tests.** `dropping_a_mount_reference_does_not_wait_for_its_close` in `disk/src/volume/local.rs`.
