# A full disk keeps the replaced parts of a master

- **Found by** the record tester, a model.
- **Symptom.** Three disks filled during an upload whose parts were sent twice, and missed its last parts. The master kept 9 holders, and the set refused all uploads.
- **Cause.** Trimming needed the disk's own manifest. A disk gets that only with every shard, and a full one refuses their rebuild.
- **Fix.** The sweep of a full disk loads the manifest from any member, once 9 disks have accepted its hash.
- **Cost.** A full disk reads one register per sweep for each object of which it has only some shards.
- **Tests.** `full_disk_without_the_manifest_deletes_replaced_parts_and_becomes_a_holder`. It failed before the fix, and the tester's script now passes.
