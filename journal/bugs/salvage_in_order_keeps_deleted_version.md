# Salvaging two generations, the oldest first, keeps a deleted version

**Found by:** a tester of the fixes, a model. Release 0.3.0 has it too.

**Symptom:** Between two resets, a client deleted a version that the first survivors lacked, and the second survivors missed that. After
separate salvages of both generations, the version was current.

**Cause:** The first salvage cannot know of the deletion. The second adopts its log, but compares no present version with that.

**Open:** There was no time for an attempt. A fix would remove a present version whose deletion is logged, unless it was restored for its lock.

**Test:** `salvage_of_a_later_generation_removes_a_version_of_an_earlier_one` is expected to fail.
