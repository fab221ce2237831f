# Two sites copied one key hundreds of times

- **Found by** the triage of 0.5.0's known issues, a model. Script: `two_way_replication_copies_without_bound`.
- **Symptom.** After both sites had selected a version of one key, it had up to 256 versions within 60 s.
- **Cause.** Each repeat counted as a late copy, which made the other site repeat its own.
- **Fix.** Only the version with the higher order in its [stamps](../replication-stamps.md) is repeated.
- **Cost.** Simultaneous writes converge with up to one duplicate each. `test_two_clusters_replicate_to_each_other_without_an_echo` required none and no agreement, so that part became the test below.
- **Tests.** `test_simultaneous_writes_converge_with_at_most_one_duplicate` in `tests/clients/test_several_sites.py`.
