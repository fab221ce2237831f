# Large bodies starved the parts that the queue had admitted

- **Found by** a tester of 0.5.0, a model. Script: `large_bodies_starve_admitted_parts`.
- **Symptom.** Beside 28 PutObjects of 1.5 GiB, boto3 stored no part of the set's oldest upload in 212 s, and failed with `ReadTimeoutError`.
- **Cause.** The write delay counts at most 16 MiB of a shard, but every extent had the priority of its shard's creation. A part that was admitted at 4.5 s waited for the whole of all earlier shards.
- **Fix.** A shard queues again after each 16 MiB, so the delay is true. Two consequences needed a rule each:
  - Large shards then share the disk and end together, so they would hold the delay at its limit for minutes. A body above 1 GiB no longer gets the longer limit of a near deadline, which leaves 3 s to smaller ones.
  - The meter would take every large shard for a straggler, because later ones overtake it, and admit any number. It now forgets the overtaking bytes while such a shard advances.
- **Rejected.** Counting whole shards keeps the order, but a body on a slow link counts only while it waits for the disk. Several are admitted while the disk idles, and then hold up a part for 45 s, by calculation.
- **Cost.** Concurrent large bodies finish later on average. Beside enough of them, a part starts only shortly before its timeout.
- **Tests.** `later_shard_does_not_wait_for_the_whole_of_large_ones` in `crates/disk`, and `large_bodies_leave_the_longer_delay_to_the_deadlines_of_smaller_ones` in `crates/admission`.
