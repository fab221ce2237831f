# Complete and PutObject never answered if their ninth holder replied after 1 s

**Found** by the tester of the write path, a model. Its scripts are `complete_waits_for_hints_that_do_not_exist.py` and `put_object_never_answers_beside_late_nodes.py`.

**Symptom.** Three nodes replied after 1.2 s, so writes skipped them. After the loss of one other node, a request had no answer
within 120 s, and nothing was rebuilt. 0.4.0 completed in 19 s.

**Cause.** `AwaitHints` had a timeout of 1 s, and `Ping` one of 3 s. A member between the two was neither failed nor able to answer,
and its timeout counted as "hints are expected". The wait for a required member has no deadline of its own.

**Fix.** A timeout means that no hint is expected, so the request rebuilds the shard or takes another member. The call has the timeout of `Ping`.

**The other waits.** We read each wait of a part, a PutObject and a Complete for a peer or for hints.

| Wait | Finding |
|---|---|
| The disk's timeout of 10 s without progress | Any hint was progress, even one behind the awaited upload. Now only its own hints and those ahead count |
| The same, for a Complete on a slow link | Its requests were over 3 s apart, so the wait expired and began again with a new timeout. The time without progress now outlasts the wait |
| A marker's second request for the commits, after a member has started | Its timeout of 1 s excluded a late ninth holder, so the part failed after 20 s. It is 3 s now |
| Claims, rebuilt shards, manifests, inventories, another Complete's epoch | A timeout fails the member or the round, and failed rounds are limited |
| A part's streams | They end after 2 minutes without a reply, or 20 s without a quorum |

**Cost.** A member that has just frozen delays a Complete by 3 s, as before, when three calls timed out.

**Tests.** `scheduled/late_members.rs` has both requests with replies of 1.2 and 2.5 s. `offers/tests.rs` has
`wait_without_progress_ends_even_if_its_requests_are_far_apart` and `only_a_stored_hint_that_is_not_behind_it_prolongs_the_wait_for_an_upload`.
The latter replaces a test that required any upload's hint to count, which was the defect.
