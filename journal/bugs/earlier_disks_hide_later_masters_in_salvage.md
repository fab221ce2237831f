# Disks from before a reset by 0.2.0 hid later masters

**Found by:** the fifth operator tester, a model. Release 0.3.0 has it too.

**Symptom:** One salvage named the disks from before and after that reset. It exited with 0, and did not list the later masters.

**Cause:** Both histories have generation 0, and salvage took each record from the highest ballot.

**Fix:** If 4 members have a version, and share no start with the disks whose record lacks it, the version is `uncertain` and the exit status is 2.
A salvage of its own history restores it.

**Open:** The one command does not restore it. Copies of the disks from before a restart of all nodes share no start either, and would revive deleted versions.

**Tests:** `disks_of_two_histories_neither_hide_nor_remove_a_version`. `one_salvage_restores_the_versions_of_two_histories` is expected to fail.
