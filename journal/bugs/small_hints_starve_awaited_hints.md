# One gateway's small hints starved those that a Complete awaited

**Found** by the tester of the write path, a model. Its script is `small_hints_starve_awaited_hints.py`, also with `--optional`.

**Symptom.** Complete waited 50 s for two hints, until another gateway had delivered 30,000 small ones.

**Cause.** A grant left the bytes that the preceding uploads of other gateways needed, but none of the disk's 128 streams. Each offer of the busy
gateway freed its streams and took them again. The hints of a stopping gateway starved in the same way.

**Fix.** A grant leaves both, also for a stopping gateway. The order of uploads is now an index that an offer updates with its own changes. Before, each
offer sorted the uploads of all gateways under the disk's mutex: up to 49,000, 240 times a second, with 48 gateways. A grant now visits about 128 uploads.

**Cost.** A stream that is left for another gateway is idle until that gateway's next offer, for 0.1 s on average.

**Tests.** `small_hints_leave_streams_for_awaited_hints_and_for_a_stopping_gateway` and `queue_follows_the_offers_of_many_gateways`.
