# Complete kept rebuilding on a slow disk after a restart

**Found by** a load tester, a model.

**How it showed.** One of 9 holders restarted for 3 s as Complete arrived. It had not answered after 93 s.

**Cause.** A round chose its disks once, and then rebuilt every part on them.

**Fix.** A running round repeats the inventory every 3 s. If 9 disks have every part without it, they get the manifest, and their
success cancels the rebuilds. If other disks have merely become cheaper, the round starts no further rebuild, and the next one
chooses again. Cancelling on every change could starve the rebuild of a large part.

**Cost.** One inventory every 3 s for a Complete that takes that long.

**Test.** `complete_stops_rebuilding_on_a_slow_disk_once_its_ninth_holder_returns`.
