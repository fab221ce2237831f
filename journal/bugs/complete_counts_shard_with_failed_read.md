# Complete counted a shard that a read had found corrupt

**Found** by the tester of the write path, a model. Its script is `complete_counts_shard_with_failed_read.py`.

**Symptom.** While a disk verified a shard after a failed read, Complete answered 200 with 9 recorded holders and 8 intact shards.

**Cause.** `store_manifest` checked sizes and footers, but not the disk's table of findings.

**Fix.** It waits until no listed shard has an unchecked failed read, and fails after 25 s. Complete then takes another member, or rebuilds the
discarded shard. PutObject and repair store their manifests through the same function.

**Cost.** A Complete that needs such a disk waits for its check.

**Test.** `manifest_waits_for_the_check_of_a_listed_shard_whose_read_has_failed`.
