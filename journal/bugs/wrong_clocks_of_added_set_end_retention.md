# Wrong clocks ended retentions on a set without a counted time

**Found by** the tester of known limits, a model, in three forms: an added set, a reset set
(`reset_forgets_counted_time`), and a restart from 0.2.0 (`wrong_clocks_at_upgrade_delete_locked_versions`).

**Symptom.** With most clocks of the set a year ahead, DeleteObject and lifecycle rules deleted versions that had a
COMPLIANCE retention of 90 days. Status showed no warning.

**Cause.** A set took its first counted time from its own wall clocks, at its first request or within a minute. That is
only right for a new cluster.

**Fix.** A set without a counted time ends nothing. `crates/gateway/src/cluster_records/counted_time.rs` chooses the first
value from the sources in `docs/clocks.md`. An expansion and a reset do so before the set becomes active, and each node
does so within 500 ms for any of its sets that serves without one. The creation time of a bucket is a crude lower bound.
The newest object's date would be closer, but needs a scan of the whole index before the first write.

One case remains that cannot be told from a new cluster: every disk is lost, and a bucket with object lock or a rule is
created under wrong clocks before the salvage.

**Cost.** After an upgrade from 0.2.0 with all nodes stopped, or a salvage after the loss of all disks, retention and
expiry end late until `confirm-clock`, and status says so. While a set has no counted time, each write reads one more
register. No format changes.

**Tests.** `crates/barrow/tests/cluster/clocks/first_counted_time.rs`, `restart_into_the_upgrade_with_wrong_clocks_ends_no_retention`,
and `added_set_counts_from_the_time_of_the_earlier_sets` in the simulation. Random seeds with an expansion or an upgrade
now check the same bounds on time as all others.
