# Salvaging two generations, the oldest first, keeps a deleted version

**Found by:** a tester of the fixes, a model. Release 0.3.0 has it too.

**Symptom:** Between two resets, a client deleted a version that the first survivors lacked, and the second survivors missed that. After
separate salvages of both generations, the version was current.

**Cause:** The first salvage cannot know of the deletion. The second adopts its log, but compares no present version with that.

**Fix:** The log named such a version only by its sequence, which a wrong id can share. The deletion of an absent version now also logs a fingerprint of the whole id,
in an entry that 0.3.0 ignores. Salvage removes a version with that id if 8 disks of a generation are present, at least 4 have the entry, and under 4 lack it.
It keeps one that has a lock, or whose key has had a change of a lock since.

**Cost:** Such a deletion takes two entries of the log.

**Open:** A version that was deleted as `null` stays. By reading, so does one that was deleted by a rule, before cluster version 4, or while the key had it and no survivor kept it.
The log does not prove that a client has named that version. In the tester's random history, separate salvages leave 45 of 240 keys wrong instead of 49. No body is missing.

**Tests:** `crates/barrow/tests/cluster/salvage_order.rs`. `salvage_of_a_later_generation_removes_a_deleted_null_version` is expected to fail.
