# Salvage omits a slow disk that it needs

- **Found by** the fix tester, a model.
- **Symptom.** With 9 old disks, of which one had a corrupt block and another took 7 s to list a directory, every salvage failed.
- **Cause.** The [fix for hung disks](hung_old_disk_stops_salvage.md) stopped waiting for listings once 8 disks had the files, before any block was read.
- **Fix.** That part is undone: salvage waits for every listing. It still skips hung reads that it does not need.
- **Cost.** A disk whose listings hang delays each object by the call's timeout.
- **Tests.** Only the tester's script, which delays `opendir` with a preloaded library.
