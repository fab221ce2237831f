# With a long lease, a running GET did not survive restarts and an overwrite

**Found by** the core tester, a model.

**How it showed.** With `read.lease_duration` of 5 minutes, 5 nodes restarted in turn and the object was overwritten. The download broke.

**Cause.** A restart forgets the leases, and only the grace period then protects the files. Renewals were rarer than that.

**Fix.** A reader renews 3 times per lease or grace period, whichever is shorter. A read whose windows had all started held no lease
at all, by the code. It now takes one if it is slow, which has no test of its own.

**Cost.** With the defaults, a GET renews every 5 s instead of 10.

**Test.** The simulation's `download_with_a_long_lease_survives_an_overwrite_after_restarts`.
