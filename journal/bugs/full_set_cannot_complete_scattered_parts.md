# A full set could not complete an upload with fewer than 9 common holders

- **Found by** the fourth history tester, a model, in one of 37 runs.
- **Symptom.** Concurrent uploads filled equal disks, which refused different parts. An upload had 7 common holders, and its Complete did not end.
- **Cause.** Complete must rebuild shards then, and a full disk refused every shard.
- **Fix.** Complete prefers disks with room. Otherwise its rebuilds may use 7/16 of the reserve, which is 56 shards of 64 MiB parts with 1 GiB.
  Beyond that it gets 503, and the upload stays open. Backfill leaves the reserve alone, because an open upload may never fit.
- **Cost.** Such a Complete can bring a set below 3/4 of its reserve, where it refuses new buckets.
- **Test.** `full_set_completes_an_upload_whose_parts_are_on_different_disks` in the simulation's `scheduled/full_disks.rs`.
