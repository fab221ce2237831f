# Review of the changed tests

Covers 9a80edb to 620b083. The reviewer wrote none of the changes, and read them without running them.

| Test or check | Verdict | Reason, and the correction if weaker |
|---|---|---|
| `part_attempts.rs`, overlapping attempts | **Weaker** | The new order is deliberate. But `finish_part` accepts 500 without a fault, and the attempt that ends first may be refused. Require 503, and 200 for the first |
| `unreadable_part_of_a_dead_gateway_…`, removed | **Weaker** | Its replacement kills all nodes, so no disk outlives the gateway. Add a case that kills only the gateway. Version 3's refusals keep only their model and the simulation |
| `downloads_from_a_stalled_set_…` | **Weaker** | 5 stalled disks, the trigger of its bug, became 4 failed disks and 1 stalled. No reason is recorded. Run both |
| Mutation `expansion_omits_revocations` | **Weaker** | It acts only on generation 0, which an added set no longer has. Compare with the format's generation, also in `reset_omits_revocations` |
| Models of part versions | **Weaker** | `overlaps.rs` lost the invariant against needless refusals. No model has version 4's first attempt. Restore the invariant, and also start from `get_first_counter(4)` |
| Simulation, `upgrade_nodes` | **Weaker** | Since seed 788 failed, any node of a version 3 cluster may write version 2 during the upgrade. Exempt only nodes that have read no label |
| `first_release_refuses_newer_peers_…` | **Weaker** | An equality became `wait_until`, which retries after a wrong answer. Retry only after errors |
| `promises.md` | **Weaker** | The introduction exempts all known issues. A listed part "has had 9 shards" instead of having 8. New limits: a client that gives up within 5 s, a format before 0.4.0, and the bucket settings of rolled-back survivors |
| Dates, identical PutObject, copies, invocation ids, `stragglers.rs`, `replaced_parts.rs`, queued parts | Deliberate | They follow documented fixes. A paused attempt of the same second has its own test |
| Early count of a restarted disk | Deliberate | The feature is removed. At 100 ms of latency, the pass still exceeds the former 15 s |
| Order of second attempts, versioning after a reset, repeats of voided commits | Deliberate | They follow fixes. The overload model keeps its limits, and the repeats stay bounded |
| P2 and P5 of `promises.md` | Deliberate | Overlapping attempts lose their guaranteed 200 so that the last acknowledged body wins. P5 repeats an existing exception |
| Simulation, crashed client | Wrong test, replaced | 1 s was a sampling time, not a promise. It now waits up to 10 s for the streams, and requires the same shard count |
| Simulation: P8, clock tolerance, date lead, `can-stop`, overlaps, unacknowledged parts. Upgrades from two releases, procedures, HAProxy, expansion model | Stricter | Fewer exemptions, or more cases |
| Fixtures, set-up for markers and generations, `integrity.rs`, `holder_counts.rs`, audit log, re-anchored mutations, adapted upgrade script | As strict | The assertions are equivalent. Every mutation's anchor matches once |
