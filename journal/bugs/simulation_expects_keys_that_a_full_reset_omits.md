# The simulation expected the keys that the reset of a full set omits

**Found by:** the simulation (seed 101349 on e76d598).

**Symptom:** A key was absent after a reset, although its set had survivors.

**Cause:** A fault had filled the drives. The reset left the keys to the salvage, as documented, but the check ignored its report.

**Fix:** Until the salvage, the check permits absent versions if a reset has reported omitted keys, or if its node has crashed and a
drive has been full. The node now also logs the first omitted key, because a crash loses the report.

**Test:** the simulation of lost sets.
