# Rotation does not free a full audit volume

- **Found by** the client tester, a model.
- **Symptom.** After the file was moved away from its full XFS volume, SIGHUP created no new one, and a restart lost the waiting lines.
- **Cause.** The old descriptor stayed open until the new file existed, and kept the blocks that its creation needed.
- **Fix.** The old file is closed first.
- **Tests.** `rotated_file_is_closed_even_if_the_next_cannot_be_created`. It failed before the fix, and the tester's script now passes.
