# Review of versions, placement and bucket copies

Versioning, forwarded keys and per-set bucket copies were written at the same time by different
models. One that wrote none of them read the code where they meet. Only the first finding
was reproduced. A [second review](#second-review-versions-and-garbage-collection) followed.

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

# Second review: versions and garbage collection

Another model listed the promises and read the records, the gateway, the flush, the sweep, lifecycle,
`delete-lost` and the reset. Each finding has a test that failed before its fix.

| Promise | Findings |
|---|---|
| A version exists until it is deleted, and a listing shows it (P4, P5, P9) | 1, 2, 3, 7 |
| A locked version is not deleted | 2, 3, 4, 5 |
| A version expires after its days, and then always; one wrong clock changes neither | 5, 6 |
| A bucket with a version is not empty | 1 |
| Only garbage is deleted, and all of it; a GET survives an overwrite; only idle uploads expire | None |

## Findings

| | Interleaving | Effect | Fix |
|---|---|---|---|
| 1 (known) | After a reset, a version register outlives its key's record, and is deleted | Later versions vanish from listings and DeleteBucket | See below |
| 2 | Such an orphan had been restored by deleting a marker, so its register says that it is current | Deleting it deletes the real current version despite its lock. Changing its lock or tags replaces that version's content | Only the key's record says what is current |
| 3 | A reset loses the bucket, and an old disk returns a key that has seen versioning suspended at a higher revision | Writes replace each other as `null` versions in a bucket with object lock | A write uses whichever status keeps more |
| 4 | A release of a legal hold is delayed, its retry succeeds, and the hold is set again | The delayed attempt releases it, with no disk fault | Changes of locks and tags use the invocation log |
| 5 | A gateway pauses between asking for the clocks and reading the replies, or its machine is suspended | For 1 s, new requests get a time that is early by the pause, which shortens default retentions and lifetimes | A reading ages from its request, on both local clocks |
| 6 | A DeleteObject pauses for days between reading the clock and its swap | The replaced version expires at once | Its age counts from its flush |
| 7 | A write replaces the noncurrent `null` version between the two reads of a GET | 404 for an id that existed throughout | The absence is confirmed on the key's record |
| 8 (known) | Files of a version are released, or a PutObject's shard arrives, while the key has a multipart upload | Placement undercounts the set's uploads | Neither ends that upload |

Findings 1 to 4 and 8 are scheduled on real clusters, and 5 to 7 in the simulation.

## Orphans

| Option | Result |
|---|---|
| A random history id in key and version records | It tells orphans from a record that was lost entirely. A record that only lags has the same id as its orphans, and renewing ids at the reset misses old disks that return later |
| Count exactly, and scan before the count reaches 0 | A restoration needs the two newest versions, and sequences still repeat |
| **Treat orphans as older versions** | Chosen. A flag replaces the count in every decision, and only a scan that finds nothing clears it. Sequences and revisions are at least the set's time, so they do not repeat |

It costs ListObjectVersions one scan for a key whose noncurrent versions have all been deleted. The
order of orphans depends on the set's clock, but only after a reset; otherwise the counters just rise.

## The simulation's clocks

At 052130e without the final correction of all clocks, seeds 5 and 136 of 200 fail. Both have 3 nodes,
and in both, two nodes were hours ahead at once (14 and 5 in seed 5), so 8 of 12 members were wrong.
That hid no defect. But correcting all clocks meant that no seed expired anything under a wrong one.
Now one clock starts 10 years off, a rule that would expire everything by a fast one is in force during
the faults, and the others are corrected only if 5 members of a set have had wrong clocks.

## Ruled out

| Candidate | Why it is safe |
|---|---|
| A version is restored or replaced between the sweep's two reads | Its register keeps it until a deletion |
| A paused writer uses an earlier status or bucket generation | A locked key has seen a later one. The other order keeps more |
| A Complete pauses after reading the clock | Its object is dated within its own request, and the replaced version by its flush |
| A delayed flush, eviction or release of files | Revisions order the first two, and an ended upload never returns |
| A version moves during a listing or DeleteBucket | The scans follow its direction, and a key keeps its history |
| A key moves to another set with versions | It is not empty while it has a version or an update |
| A copy inherits the source's lock | It takes only headers and tags |
| Idle times after a rollback or downtime | They are lower bounds, and 8 disks must agree |

## Not fixed

- A delayed change of a bucket's settings can undo a later one, because buckets have no invocation
  log. An expiry can finish after its rule is removed. Both are documented; neither overrides a lock.
- A listing that continues after the `null` version of an object of release 0.1.0 repeats entries
  if a write has replaced that version between the pages. It omits none. This was not scheduled.

# Third review: repeated requests and expiry

A third model read the same code against the same promises, and decided the cases that the second
review had left. Each finding has a test that failed before its fix: 1 to 3 on real clusters, and 4 to 6
in the simulation.

| | Interleaving | Effect | Fix |
|---|---|---|---|
| 1 (known) | A delayed attempt of a change of settings follows its retry and a later change | A removed expiry rule returns, versioning is suspended again, or a default retention shrinks | The bucket's record logs 16 invocations, and refusals too |
| 2 | A delayed DeleteBucket follows its retry and a CreateBucket | The new bucket is deleted with its settings and open uploads, if it has no object | The same log, which outlives the bucket |
| 3 | The release of a legal hold is refused for an absent or deleted key. A held version is written, and a delayed attempt arrives | The hold is released, because the refusal needed no swap and was not logged | The refusal is a swap |
| 4 (partly known) | An expiry pauses after it has read its rule. The rule is removed, and then the version's hold is released | A version is deleted that was never both unlocked and under a rule. Every pass tried every locked version | The lock is read before the rule |
| 5 | A change of rules gets 500 with 8 accepts, and another set reads it | Objects expire by a value that can still disappear | Garbage collection reads buckets durably |
| 6 (known) | A write replaces the `null` version of an object of release 0.1.0 between two pages | Entries repeat | The marker of a key with a history is always a unique id |

Finding 5 also applied to the abort of a deleted bucket's uploads, which has the same fix but no test.

## Left as it is

- An expiry of a version that was due and unlocked under its rule can still finish after the rule is
  removed. Fencing it needs a write to every key. A legal hold does stop it.
- Finding 4 returns if a hold is set between the reads of the lock and the rule, and is released after the
  rule's removal. The version was then due and unlocked before, unless the rule was absent at that
  moment too. A revision of the rules in the key's record would close that, but one that returns after a
  reset could block expiry for good.
- A DeleteBucket that finds an object records nothing, because that would freeze a bucket in use. Its
  delayed attempt can delete the bucket once it is empty.

## The simulation's clocks

The correction of the other clocks is as strict as the promise: it happens only after two or more nodes
were wrong, and only after the checks against early expiry. But a restart or a clock jump ended the
offset of 10 years, so those seeds expired nothing under it. The offset is now set again after the
faults. The seeds lock only by legal holds; retention under a wrong clock has one test, without faults.

# Fourth review: what changes while an expiry pauses

A fourth model read the third review's fixes, the key's record, lifecycle, the sweep and the listing.
Both findings have a simulation test that failed before the fix.

| | Interleaving | Effect | Fix |
|---|---|---|---|
| 1 (known) | An expiry pauses after it has read the lock. A hold is set, the rule is removed, and the hold is released | The version is deleted, although it was locked until the rule's removal | The key counts the changes of its noncurrent versions' locks, and the swap confirms the count that was read durably before the rule |
| 2 | An expiry of a current object pauses after it has read its rule. The rule is removed, and versioning is suspended | Its delete marker replaces the `null` version for good. Under the rule it would have kept it | The swap confirms the versioning state that was read with the rule |

Both combined a rule from one time with a state from another. Now the lock and the versioning state of
the swap are those at the read of the rule.

| Option for finding 1 | Result |
|---|---|
| Read the rule, the lock and the rule again | Misses a pause after the last read |
| Compare the lock's value in the swap | Misses a hold that is off, on and off again, which the test uses |
| Compare the key's last revision | Concurrent expiries and writes of one key would refuse each other |
| **Count the changes of locks** | Chosen. The count is read from the record, so none that returns after a reset can block expiry. A change of another version's lock during an expiry defers it to the next pass |

An expiry can still finish after its rule is removed, with exactly the effect that it had under the rule.

# Fifth review: uploads that a reset reopens

A fifth model read the fourth review's fixes, `delete-lost`, the repair of versions and the reset. The
three findings have one cause. Version registers and files are named by upload, because an upload is
published at most once. But if a reset's survivors all missed a Complete, the upload is open again, and an
old disk can return the register of its first version. Each finding loses data that was acknowledged
*after* the reset, and has a cluster test that failed before its fix.

| | Interleaving | Effect | Fix |
|---|---|---|---|
| 1 | The upload is completed again, and its version becomes noncurrent | The flush keeps the orphan's manifest along with its holders, so the version is lost | Holders are kept only for the same label |
| 2 | `delete-lost` empties the orphan's register first | Its revision was the maximum, so the flush is ignored and the version vanishes | The register keeps its revision, and is emptied only if it has that label |
| 3 | The orphan is deleted while the upload is open | The acknowledged parts are deleted | A deletion releases no files of an upload that the record has open or published |

Aborting every open upload at the reset would also discard those that are intact, and would miss
records that return on old disks.

## Left as it is

- While the second version is current, its orphan counts as lost in status and `delete-lost` keeps it. The
  version's replacement overwrites it. This was not scheduled.
- An expiry that pauses just before its swap does not see a later change of versioning. Its effect is still
  the one under the rule, which is all that the manual now claims.
