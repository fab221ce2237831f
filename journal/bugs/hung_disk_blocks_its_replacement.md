# A hung disk blocked its replacement

- **Found by** the disks tester, a model.
- **Symptom.** The new disk stayed `opening` until the old one's I/O returned.
- **Cause.** Closing waits for running jobs, and both disks shared one queue and its threads.
- **Fix.** 3 s after a replacement, the slot gets a new volume and queue. The old volume refuses all changes by path, and keeps the old directory locked while a job hangs.
- **Tests.** `disks/replacement.rs`.
