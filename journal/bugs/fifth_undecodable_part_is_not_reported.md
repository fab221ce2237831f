# The fifth undecodable part of an upload was not reported

- **Found by** the tenth tester of the fixes, a model, by reading.
- **Symptom.** 6 parts were undecodable, and 5 were sent again. Status no longer reported the upload. Conversely, a part that could be decoded again stayed reported
  if an earlier undecodable one had been replaced.
- **Cause.** A disk recorded 4 parts per upload. Its rechecks stopped at the first that still failed, and an open upload keeps its replaced attempts.
- **Fix.** All uploads share a limit of 32,768 parts, beyond which each of up to 8,192 uploads still gets one. Every recorded part of an open upload is rechecked.
- **Tests.** `every_undecodable_part_of_an_upload_is_reported` and `replaced_undecodable_part_does_not_stop_the_rechecks_of_others` in the simulation.
