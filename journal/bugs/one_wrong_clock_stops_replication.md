# One wrong clock stopped replication

- **Found by** a tester of replication, a model. Script: `one_wrong_clock_stops_replication`, also with `--case=remote`.
- **Symptom.** All 24 versions were pending after 120 s, if the source's coordinator was 20 minutes ahead, or the
  remote's endpoint node 10 s behind.
- **Cause.** The coordinator signed by its own clock, and no other node retried. The remote's `Date`, from which a
  write's expiry of 7 s is computed, was its own clock unless that was a minute off, but it judged the expiry by the
  median. A clock that was ahead thus also prolonged writes. hyper's cached `Date` moreover stands still after the clock
  has gone back.
- **Fix.** Requests to a remote are signed by the median.
  Barrow sets `Date` itself, from the median. Only a node that differs from its peers by over a minute, and
  that no client contradicts, keeps its own time there. Failed attempts are [delegated](../delegated-attempts.md).
- **Cost.** One more comparison of the clocks for each response.
- **Tests.** `date_header_ignores_a_small_error_of_one_clock` in the cluster tests.
