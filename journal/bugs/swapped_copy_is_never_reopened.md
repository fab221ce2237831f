# A disk that was exchanged for its copy was never reopened

- **Found by** the disks tester, a model.
- **Symptom.** The disk stayed `serving` with its database on the old file system, and nothing was rebuilt.
- **Cause.** The check of the volume looked only for file names, which the copy has.
- **Fix.** The slot compares the device and inode of its path twice a second, outside the disk's queue.
- **Tests.** `disks/replacement.rs`.
