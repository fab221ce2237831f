# Review of versions, placement and bucket copies

Versioning, forwarded keys and per-set bucket copies were written at the same time by different
people. An engineer who wrote none of them read the code where they meet. Only the first finding
was reproduced; everything else here comes from reading.

## Fixed: a reset could turn off versioning and object lock on every set

`reset-set` restored forwards before it formatted the disks, but buckets only afterwards.

1. The home of a bucket is lost, and formatted. It serves, and has no buckets.
2. A CreateBucket reaches a node of that set. rclone sends one before each upload. The home's
   register is empty, so the bucket is created with default settings.
3. Synchronization keeps "a bucket that was created since the reset", and overwrites every copy.

Healthy sets then had no default retention or lifecycle rules, and keys without a history were
overwritten for good. In the same interval the home answered NoSuchBucket, on which garbage
collection aborts idle uploads of other sets. The set also lacked the revoked keys and expansions,
for which a read of any one set is authoritative.

| Option | Result |
|---|---|
| Let the copy win against a new bucket | Repairs the settings afterwards, but writes in the interval still use wrong ones |
| Store the records on the blank disks before they are formatted, as for forwards | Chosen: there is no interval |

`create_bucket_during_the_reset_of_its_home_keeps_the_settings` failed in 2 of 2 runs without the
new step, and passes with it. The step also corrects a survivor's outdated copy, and a survivor's
earlier bucket of the same name. Those two, the revoked keys and the expansions have no test that
hits the interval.

## Open: version registers that a key has forgotten

After a reset, a key's record can be older than its version registers: with at most 3 survivors
that lag, or when an old disk returns after the key has been written again. Sequences then repeat,
and the record cannot tell such an orphan from its own versions.

1. The key gets new versions after the reset, and evicts at least one.
2. `delete-lost` or a lifecycle rule deletes an orphan, which decrements `noncurrent_count`.
3. At a count of 0, ListObjectVersions omits a version that was written after the reset, even a
   locked one. Its files stay, and a GET with its id works. Deleting the current version then
   empties the key instead of restoring it, so the key can move and its bucket can be deleted.

An orphan can also take the place of a new version with its sequence in a listing. A fix needs a
random history id in the key's record and in each version register, renewed by a reset.

## Open, minor

- Activity tracking ends a key's active upload on any release of its files, also the expiry of an
  old version. Placement then undercounts that set's uploads.

## Read without a finding

| Area | What holds |
|---|---|
| Garbage collection | Both reads of the deletion rule are durable and in order. A restored version keeps its register until it is deleted |
| Flush and eviction | Eviction is by revision, after 9 disks have the update |
| Repair | A move between registers repeats the check of the files |
| Lifecycle | The swap confirms label, replacement time and lock. The rule is read again for each expiry |
| `delete-lost` | It follows the upload id to the owner, and keeps compliance retentions and legal holds |
| One register id on several sets | Proposer locks include the set. Manifests are cached by hash. Other state is per disk |
| DeleteBucket | A key is empty while it moves, and an upload that the scan misses began after the freeze |
| Added sets | Set ids from records or requests go through `fetch_set`. An unknown node is unreachable, not a panic |
| Copies | A joining set gets buckets and revoked keys after every set has listed it. A format 1 bucket without copies is read at its home |
| The `bucket_deletion` model | The same requests, property and two removed safeguards as at 4694984. Only names have changed |
