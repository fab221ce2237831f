# `delete-lost` took a slow disk that was given up for an empty one

- **Found by** the tester of the search for old disks, a model, before any release. Script: `delete_lost_ignores_slow_returned_disk`.
- **Symptom.** A disk that an operator had given up was back, but needed over 500 ms for an operation. `delete-lost` deleted 12 of 12 objects that it could have restored.
- **Cause.** Commands used the timeout that keeps such a disk from delaying the error of a GET.
- **Fix.** A command waits 10 s for every disk. One that has answered the search and then times out counts as silent, also if it was given up.
- **Cost.** `delete-lost`, salvage and `erase-retired` take 10 s longer while a spare or a disk that was given up hangs.
- **Test.** The script, in `tests/cases`.
