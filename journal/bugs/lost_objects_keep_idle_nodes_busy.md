# Lost objects kept idle nodes busy

- **Found by** a tester, a model, with `lost_objects_keep_idle_nodes_busy`.
- **Symptom.** 4,000 lost objects took 2.1 cores without any client, and 12,000 took 5.5.
- **Cause.** Each of 12 disks attempted each object at least every 30 s.
- **Fix.** A round of repair gives up the objects with under 8 live holders once 64 more of them have failed than succeeded, and then pauses for
  100 ms per failure, up to 10 s. A pause only after 64 failures still allowed 63 a second. Waiting for an event instead would miss a former disk that returns, which only an attempt notices.
- **A second cause.** The test failed after that fix, and was weakened: from under 1 attempt for each of 1,000 objects to under 3 for each of 300, and from one minute
  for the repair to 20. The test had been right. With its first values it counted 1,968 attempts, because one that found its shard claimed by a peer counted as a success.
  Three members lacked those objects, and kept each other going. Such an attempt now counts as futile, which leaves 631. The test has its first values again.
- **Cost.** Among thousands of lost objects, one that only former disks can restore may wait minutes for its turn. It is readable meanwhile. Status
  takes as long to give each object its error.
- **Tests.** `unavailable_objects_cost_few_attempts_and_are_repaired_once_their_disks_return` in `scheduled/repair_order.rs`.
