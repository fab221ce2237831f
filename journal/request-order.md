# One order for the requests of keys and buckets

## Problem

Release 0.4.0 refused a change whose key had a later signature, with a list of exceptions that had grown by one for each bug. Four
faults were left, each with a failing test or script:

| Fault | Cause |
|---|---|
| A gateway was paused for 3 s, resumed a DeleteObject, and deleted a later object | A request that had arrived on time was excused for 25 s, whatever happened to its gateway. A retry and a stream were excused at any age |
| The last attempt of a 50 s Complete got 503 while its client was reading the early 200 | The same 25 s |
| A delayed PutObject of rclone or mc replaced a later object | A body that might be a stream was applied if its connection stayed open for 2 s |
| A delayed change of a bucket undid a later one while another set was down or full | The order was in a key record on another set, so it needed exceptions for that set's faults |

The first two pull in opposite directions, so no value of the timer fixes both. Age was standing in for the real question: can the
gateway have missed that its client has left?

## Options

| Option | Result |
|---|---|
| Refuse every earlier signature | With 20 ms fsyncs, 2 to 5% of the writes of 2 live writers of one key are applied after a later signature, and 41 to 50% of those of 32 writers. All would need a retry |
| Make the 25 s a setting | The default would keep the loss |
| Drop the age limit, and rely on detected faults alone | A request that waits a minute for a permit behind a proxy would undo a later write, which 0.4.0 prevents |
| Detect pauses with a node-wide timer, and partitions with the isolation probe | Two mechanisms. The probe takes up to 4 s, and misses a gateway that is cut off from only the key's set |
| Compare the version at the request's arrival with the current one | It refuses every overtaken writer, like the first option |
| **A running request keeps confirming its set's quorum. A gap of over 1 s ends every exception** | Chosen. A pause and a partition are the same observation |

Only the first row was measured. The others were compared by reasoning.

## The design

`SigningOrder::check_request` is the rule, and reads no clock. `RequestWatch` in the gateway supplies what has happened to the request.

- **The swap asks the watch each time that it runs.** After a pause, the request's task can run before the probing task. The watch therefore
  compares the last contact with the current time, instead of waiting for a flag. A pause between the check and the accept phase is safe, because
  the later write has raised the ballot, and the change runs again.
- **Both clocks count.** The monotonic clock stops while a machine is suspended. A forward step of the wall clock is then a false
  interruption, which costs an overtaken request one retry.
- **Probes are shared, and start after 200 ms.** A gateway pings a set at most 5 times a second, and only while such a request runs. Parts and reads
  are not watched. In the first draft a probing task outlived its request until it got the set's lock, which would have piled up tasks during an outage.
- **A retry keeps its exception at any age, but not after an interruption.** An age limit would fail all three attempts on a busy key of an overloaded node.
- **The transfer of a body still does not count as waiting.** Otherwise a PutObject of several GB would be refused at its end for any overlapping write.
  The hole that this opened, a pause during the transfer, is now an interruption.
- **A Complete has evidence of its own.** The first idea was the whitespace of an early 200. Several clients cannot take one, and a write to a socket
  succeeds for minutes after its peer has become unreachable. TCP keepalive with `tcpi_last_ack_recv` covers both. An interval of 5 s counts from its start, so an
  acknowledgement that the kernel has received during a pause does not excuse that pause.
- **A bucket stores its order in its record**, and checks it in the swap that begins the change. A refusal raises the revision, because sets merge by revision.
  The limit of 3 s for buckets, the 2 s timeout of CreateBucket and the second swap are gone.
- **Upgrade.** Nodes of 0.4.0 read only the empty key's record, so every node uses that until the cluster writes version 5. The first change after that
  copies its order. Starting with an empty order would have let a request from the last 15 minutes undo a change from before the upgrade.

## What a tester found in the first version

All three were regressions from 0.4.0, in [this report](testers/order.md).

| Find | Wrong assumption | Change |
|---|---|---|
| A client timed out and closed during a partition. Its Complete published at 72 s, over its later master | That a closed socket answers a probe with a reset. In `FIN-WAIT-1` it acknowledges, and its FIN can be in backoff for 2 minutes | Only a series of packets without a gap counts, from the request's arrival on |
| A Complete stayed concurrent for 25 s after its client's last packet, at any age | That a packet restarts the client's timeout | The 25 s count from the arrival again. Beyond them the last packet must be under 3 s old, so probes go out every second, and only on connections with a Complete |
| DeleteObjects failed on every retry while an unrelated set was down | That probing every set costs only pings | It probes the sets of its keys |

The tester proposed to publish only after a packet that follows the overtaking change, which has no window at all. On a key that is written more
than once a second such a packet never arrives in time, and the Complete would fail as it did in 0.4.0. The window of 3 s remains, and needs a client
that loses its link to the gateway, gives up and writes through another node within that time.

## An interruption is final

At first, a packet from the client after an interruption made a Complete concurrent again. Since a silence of 3 s ends the series, that mattered for
a pause of 1 to 3 s, and for gaps in the quorum. Whether the Complete was then applied depended on whether it ran long enough to see the next packet, so
[a test](failed-tests-0.5.0.md) failed on a busy machine. Behind a proxy that packet proves nothing, so the exception is gone. A Complete that is both interrupted and
overtaken by a later write of its key now always gets 503, and its retry has a later signature.

## Costs

- A client whose clock is behind cannot stream onto a key that another client has just written. That was so for boto3, and now is for mc and `rclone rcat`.
  The call fails visibly. A delayed request has the same bytes, and accepting it loses a write.
- Two changes of a bucket that overlap for 3 to 25 s without a fault are now concurrent, like those of a key. In 0.4.0 the earlier one got 503.
- The code has not become shorter. The removed exceptions were smaller than the watch and the keepalive check.

## Measurements

All are single runs of debug builds on a heavily loaded machine, so they show outcomes and no speeds.

| Case | 0.4.0 | Now |
|---|---|---|
| DeleteObject, gateway paused for 3 s, later PutObject | The later object is deleted | 503, and the object stays |
| Third attempt of a long Complete by the AWS CLI, overtaken by another client | The upload fails | Published after 36 s |
| 2, 8 and 32 writers of one key for 15 s, 20 ms fsyncs, no retries | No failure in 281 writes | No failure in 265 writes |
| 180 writers | 101 of 238 fail | 103 of 260 fail |

The simulation's new operation `overtake_interrupted_deletion` passed 142 seeds. With interruptions ignored, 2 of 64 seeds failed. The cost of the
probes and of a watch for each small write has not been measured.

The model check of buckets has gained a stale refusal. Its first scenario also lost the home, and found a violation that needs no refusal: `[ENABLE, SUSPEND,
Finish, LoseHome]` fails too. A delayed message gives another set the finished suspension, while the home's successor still has it pending. That set's writers then use
the suspension before the successor has decided it. It cannot be cancelled, and no client has been told of it. The suspension has therefore only taken effect early, and the
invariant now permits exactly that: after the loss of the home, a copy may have the settings that the decided record has pending. Both scenarios with the loss pass. What remains is that
GetBucketVersioning can show `Enabled` until the successor has finished the change, after a writer has already used the suspension.

## Replaced tests

| Removed | Replacement |
|---|---|
| `stale_stream_is_applied_only_if_its_client_stays_connected`, and the expected failure `delayed_put_on_an_open_connection_undoes_no_later_write` | `delayed_stream_is_refused_although_its_connection_stays_open` |
| `stale_stream_publishes_nothing_after_the_revocation_of_its_key`, `stale_streams_of_one_client_leave_permits_free` | The same test. Both covered the wait of 2 s, which is gone: such a request publishes nothing and keeps no permit |
| `contended_change_undoes_none_that_can_have_followed_its_timeout`, which assumed a client timeout of 3 s for buckets | `change_that_is_interrupted_at_any_step_undoes_no_later_one` and `change_that_has_waited_for_a_client_timeout_undoes_no_later_one`. They are weaker for a change that only waits for 3 to 25 s, by the decision above |
| The expected failure `concurrent_changes_with_correct_clocks_are_not_stale` | `concurrent_changes_of_a_bucket_are_not_stale` |
| The expected failure `request_that_is_resumed_within_seconds_undoes_no_later_write` | `change_that_a_paused_gateway_resumes_undoes_no_later_one`, and `overtaken_request_is_applied_only_while_its_client_is_waiting` |
| `overdue_request_is_stale_unless_it_was_signed_after_a_refusal` | `slow_request_is_stale_unless_it_was_signed_after_a_refusal`, and `known_retry_is_concurrent_only_while_its_client_is_waiting` |

`change_that_has_waited_for_a_client_timeout_undoes_no_later_one` runs for a key and for a bucket.
`delayed_creation_revives_no_bucket_while_another_set_is_down` now passes. Every creation fails during that outage, so the test repeats
the delayed request after the set has returned, and requires the refusal to name the later signature.
`delayed_change_of_a_bucket_undoes_no_later_one` requires the refusal of
CreateBucket at its first trial.

## What is left

- A delayed request still passes if it is presigned, has the same signing second as the later change, or is under 1.5 s late. Its bytes and times equal those of a live one.
- A gateway that is cut off from its client but not from its set has no interruption. Only the 25 s limit such a request.
- A proxy that keeps its connection after its client has left makes an abandoned Complete look connected.
- A disconnected Complete is still [dropped](bugs/disconnected_complete_is_dropped.md) beside a write of the same second.
- Parts keep [their own rules](overlapping-parts.md). Complete checks ETags, so those rules cannot publish a wrong object.
- Once upgrades from 0.4.0 end, `check_order_on_empty_key` and `read_order_of_empty_key` can go.
