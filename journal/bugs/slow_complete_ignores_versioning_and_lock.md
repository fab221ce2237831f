# A slow Complete ignored versioning and object lock

**Found by** the clients tester, a model.

**How it showed.** Versioning and a default retention were enabled while a Complete rebuilt shards. It then destroyed the
previous master, and published without a lock.

**Cause.** Complete published with the settings that it had read before the rebuilds.

**Fix.** It reads them again as the last step before its swap.

**Cost.** One read of the bucket's record, beside that of the clock.

**Test.** The simulation's `slow_complete_keeps_the_previous_object_once_versioning_is_enabled`.
