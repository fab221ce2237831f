# Concurrent reads of a large key record got 503 on a healthy cluster

- **Found by** a developer, a model, while [measuring memory at the input limits](stalled_disk_queues_whole_records.md).
- **Symptom.** A key had 256 open uploads with the largest headers and tags. 245 of 512 GETs got `ServiceUnavailable` with "7 usable disks", and 123 of them again.
- **Cause.** Each GET read the record of 3 MB from 12 disks. Their nodes dropped the replies [above 256 MiB](slow_link_grows_reply_queue.md), and the calls timed out.
- **Fix.** A node runs 4 read phases of one register at a time. Further readers share the next phase, which starts after all of them have arrived, so reads stay linearizable.
  In one run, all 512 GETs succeeded at their first attempt, and the gateway's peak memory fell from 1,535 to 236 MB.
- **Cost.** Such a reader waits up to 250 ms. Each still decodes its own copy, so the burst took 13 s with one worker thread on a busy machine, and delayed that node's other requests.
- **Test.** `concurrent_readers_share_phases_and_see_every_acknowledged_change` in the simulation's `scheduled/hot_keys.rs`.
