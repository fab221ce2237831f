# Status called an intact overlooked set retired

**Found by:** a tester of the fixes, a model.

**Symptom:** While the merge waited for nodes of set 0, status advised `reset-set` for set 1. That command refused.

**Cause:** One flag of the report stands for a pending successor and for a set that waits for one. Its text described only the first.

**Fix:** The text names both, and advises repeating only a reset that has failed. A second flag would have changed a released message.

**Test:** `overlooked_set_serves_no_key_before_the_merge` in `crates/barrow/tests/cluster/overlooked_sets.rs`.
