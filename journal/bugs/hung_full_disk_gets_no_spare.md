# A full disk that hung got no spare

- **Found by** a tester, a model, with `hung_full_disk_gets_no_spare.py`.
- **Symptom.** After 40 delays, status listed neither a takeover nor an obstacle.
- **Cause.** No full disk counted as out of service, because a spare would fill up too.
- **Fix.** A stalled disk is out of service whether or not it is full.
- **Cost.** None.
- **Test.** `full_disk_gets_a_spare_only_if_it_hangs` in `crates/maintenance/src/moves/planner/tests.rs`.
