# The independent check of release 0.5.0

This check lists what the brief, the README and the [promises](../../docs/promises.md) claim, and tests that on unchanged release builds, as separate processes.
It is independent of the code. It ran at 8899e1fd, and again with new seeds at 8a011b75, where the list and the checker were also reviewed.
Its main runs were [repeated at 510beecb](#after-the-last-fixes), after the last fixes.

**No run lost acknowledged data, or returned wrong data at the first site.** Of ten finds, three are fixed, one did not repeat, and six are open at 510beecb.
Later commits were not tested. All runs shared one machine, which was often overloaded, so their durations are no measurements.

## Method

`release_faults.py` runs 12 nodes with 3 sets and spares, each node in its own network namespace, behind the generated HAProxy configuration. A second cluster is the remote.
Stock boto3 and raw clients write, and every request is recorded. Keys with one writer are checked as replies arrive, and shared keys by a search for a linearization, which found 55 of 55 inserted stale reads.

Each round wipes, rolls back, fails, cuts off, drains or adds disks, or kills all nodes. Meanwhile 15 kinds of transient faults hit nodes, links, disks and clocks.
At the end, 4 members of each set and all spares are replaced by foreign directories, and everything is read.

`rolling_upgrade.py` uses the same clients and checks. Beside a dead disk it upgrades all nodes but one, damages some, rolls back, upgrades all, and then adds spares and replication.
The scripts are not in the repository.

## Promises and their checks

A check without a script's name is part of `release_faults.py`.

| Promise | Check |
|---|---|
| P1: a part is fsynced on 9 disks | The files are counted after each acknowledgement. `xfs_power_loss.py` counts them again after a shutdown of XFS that drops dirty pages and the unwritten log |
| P2: retries are idempotent, and the last body wins | Complete must refuse a replaced body, and ListParts must show the last one |
| P3: Complete and PutObject need 9 holders, without quorum drift | The holders' files are counted. `uncovered_promises.py` completes 3,000 parts beside 3% stragglers |
| P4: any 8 holders serve an object | The final reads, and one of the 3,000 parts |
| P5: a whole object or not-found | Every body is compared, also during overwrites |
| P6: Complete and Abort have one winner | They race in about half of the raw uploads |
| P7: `SlowDown` precedes the body | 120 headers without bodies go to one node, before the faults |
| P8: permits, queue and waiting time are bounded | The peaks that the nodes report, and those 120 requests. `uncovered_promises.py` times the refusals |
| P9: no wrong answer, and no 507 for a transient fault | Every error's code. `placement_faults.py`, `empty_key_gets_507.py` |
| Keys are linearizable, conditions are atomic, and listings are current | The search, and paged listings against a model |
| A 503, a damaged body or an unsupported request changes nothing | Later reads. `uncovered_promises.py` sends five unsupported requests |
| A repeated invocation id is applied once | Acknowledged calls are repeated |
| A change of a bucket finishes, and an upload can be resumed | Buckets are created and deleted, and uploads stay open across faults |
| Versions last, and locks survive clock jumps | Listings of versions against a model, and refused deletions. `clock_faults.py` |
| Corrupt bytes are not served, and are repaired | 4 shards of 12 objects are damaged, without load |
| Status exits with 0 only with 12 holders | It is compared with the files. `omitted_objects.py` |
| `can-stop` approves only a safe stop | `can_stop_with_hints.py` compares each approval with the files |
| Data returns to 12 disks, also by spares, drains and growth | Each round must end with a healthy status. `drain_with_partitions.py`, `broken_link_blocks_spares.py`, `two_movers.py` |
| `at-risk` lists every lost key | One object is destroyed. `omitted_objects.py --lose` destroys 2,400 |
| Garbage is deleted, and a running GET survives an overwrite | The files of deleted keys, and paused downloads |
| Foreign disks are not written | Their directories at the end |
| Requests proceed without slow disks | Every master of boto3 must succeed, and every retried call must end within 150 s. `io_window.py` |
| Uploads survive a rolling restart, and later releases read earlier data | `rolling_upgrade.py` |
| A cluster recovers from a power failure | A kill of all nodes, and `xfs_power_loss.py` |
| Every change has its event, in order | The received events against the acknowledged changes |
| Every version is copied once, and `COMPLETED` is true | The remote's versions, and `admin compare` |
| Signatures, rights, revoked and expired keys, quotas, and no logged secret | Requests to every node, and a search of the logs |

## Not covered

- **Drives.** The data is in memory, so no run has a drive's cache, and none uses ext4. `tools/rig/power_loss.py` models such a cache.
- **Writes:** overlapping attempts of a part with different bodies, delayed requests, and a race for the `overwrite` right.
- **Limits:** the memory bound, slow clients, and a full set's reads, deletions and headroom.
- **Disks:** wrong shards, unmounted or locked disks, and more than one lost disk of a set at a time under load.
- **Deliveries:** multipart versions, replicated delete markers, and the latency of clients while a remote is down.
- TLS, peers without the cluster secret, lifecycle rules, reset and salvage, other clients than boto3, and all figures of performance.

The checker has these gaps:

- It counts files by their MD5 on every disk, including vacated ones. It accepts 8 of them once a round has taken a disk since the upload began.
- It does not compare status with the files if a loss overlaps the command.
- It checks for duplicate copies only on keys without a deleted version, and not at all in the upgrade.
- A master of boto3 may fail if it overlaps the kill of all nodes. At 8a011b75, 6 did in 4 such kills.

## Runs

| Script | At 8899e1fd | At 8a011b75 |
|---|---|---|
| `release_faults.py` | Seeds 1 to 5: no violation in 57,813 requests and 174 transient faults | Seeds 21 to 23: no violation in 57,419 requests, 125 transient faults and 28 rounds |
| `rolling_upgrade.py` from 330f5a2e | Seeds 1 to 3, one with `--down-node`: no violation in 56,491 requests | Seeds 21, and 22 with `--down-node`: 40,995 requests and 89 restarts. No master failed. **Seed 22 failed** with find 7 |
| The same from 8899e1fd, with 44 open uploads | | Seed 23: no violation in 19,875 requests and 46 restarts |
| `empty_key_gets_507.py` | **Find 1** | None of 1,160 writes failed |
| `broken_link_blocks_spares.py` | **Find 2** | Both cases pass, after 22 and 25 s |
| `omitted_objects.py --lose --objects=2600` | **Find 3** | It passes: 200 objects with 12 holders within 50 s, and 2,400 lost |
| `omitted_objects.py`, 10,800 objects without 3 members | Status and `can-stop` never claimed too much | |
| `drain_with_partitions.py` | 27 trials. Exit status 0 always meant 12 other disks. One reached the script's 120 s while it progressed | |
| `placement_faults.py`, `io_window.py`, `clock_faults.py` | No violation but find 1 | |
| `can_stop_with_hints.py` | | 34 approvals, all with at least 9 other files of every part. Gateways, holders and the hints' disks failed around the check, and uploads completed |
| `two_movers.py`, 12 dead or drained disks under load while two movers run and pause | | No violation in 10,718 requests. Its three other cases are **finds 4 to 6** |
| `xfs_power_loss.py`, with manifests in commit groups | | 10 shutdowns. All 267 objects and 1,320 parts kept 9 disks, and no manifest was torn |
| `uncovered_promises.py` | | The 3,000 parts had 12 holders. With a timeout of 10 s, 36 refusals came within 10.1 s |
| `barrow demo` | | It passes |

These runs do not count:

- The first draft of `release_faults.py` reported two violations. Its substitute for a load balancer did not redispatch, and it expected a quota to apply at once instead of within the documented 30 s.
- The machine ran out of memory during the first run of seed 21, and the kernel killed the script after 100 s without a violation.
- The first two runs of `two_movers.py` under load ignored the exit status of `admin drain`, which rightly refuses a disk that only its own node cannot reach. That disk is now failed instead, so its member must still move.
- The shards of the first run of `xfs_power_loss.py` were too small for commit groups. It passed.

## Finds

Each passes its control run, which omits the trigger. Find 3 had only a comparison with fewer objects.

| | Trigger | Result | Cause | State at 510beecb |
|---|---|---|---|---|
| 1 | A key is written again a second after its deletion or abort, beside a full set | 507 for about 4% of such writes, although another set had space | The empty key returned to its full home after its placement | Fixed in a77a1e60 |
| 2 | The mover cannot reach one node that others reach, and a disk or node dies | No spare took over, in 4 of 4 runs | It took that node for silent, and no other node became the mover | Fixed in 9ff5f4fa, except for 5 and 6 |
| 3 | 2,400 or more objects are lost, on an overloaded machine | Status counted intact objects with 7 or 8 holders for minutes | Probably file checks that missed the timeout of the confirmation | It did not repeat in one run on a less loaded machine |
| 4 | The link between the first two nodes of set 0 is broken during a drain | The target changed every 6 s, and the drain had not ended after 200 s. It takes 30 s otherwise. The same at 8899e1fd | Both nodes are movers, and `advance_drains` replaces a target that it cannot reach without asking a witness | Open, and a known issue |
| 5 | The mover cannot reach a node without members that has the only spares | No takeover in 100 s, in 2 of 2 runs. Status announces one | Only nodes with members count as silent, so no second mover starts | Open, and a known issue |
| 6 | The first two movers cannot reach the same node, and another node dies | The same | `MAX_FAILING_COORDINATORS` is 2 | Open, and a known issue |
| 7 | No fault. A key has two versions and a delete marker that is not replicated. The newer version is deleted, and then the marker | The deleted version stays current at the remote, for 10 of 10 keys, while the restored one is `COMPLETED`. `admin compare --requeue` repairs that. The same at 8899e1fd | `queue_restored_version` acted only if the deleted version was current and had a copy | Fixed in ddec864a. Finds 8 to 10 are related |

## After the last fixes

The product changed in two commits after 8a011b75. These runs used the release build of 510beecb and the unchanged scripts, and each ran once.

| Script | Result |
|---|---|
| `release_faults.py`, seeds 31 and 32 | No violation in 33,142 requests, 81 transient faults and 20 rounds. 6 masters of boto3 failed during the 3 kills of all nodes, which the checker allows |
| `rolling_upgrade.py` from 330f5a2e, seed 22 with `--down-node` | No violation in 24,254 requests and 43 restarts. No master failed |
| `restored_version_is_not_current_at_remote.py`, find 7 | The restored version is current at the remote for 5 of 5 keys |
| `barrow demo` | It passes |

The new `restored_version_cases.py` tries 13 orders of writes and deletions, with 5 keys each and no fault. It ran twice at 510beecb, and once at 8a011b75.
The fix also holds with two markers, and between sites that replicate to each other. A plain undelete makes no second copy, and no site returns the other's versions.

It has three further finds, each for 10 of 10 keys. No version is lost, and all three are [known issues](../../docs/known-issues.md).

| | Trigger | Result | Control | Cause |
|---|---|---|---|---|
| 8 | As find 7, with an object that the rule's tag filter excludes instead of the marker | As find 7. The same at 8a011b75 | The excluded object is deleted first | Only a marker without copies queues the version below it |
| 9 | As find 7, but the older version is a replica from the remote | The deleted version stays current there, and `admin compare` at the first site reports no difference. The same at 8a011b75 | The marker is deleted first | The fix and the comparison both omit replicas |
| 10 | A client writes the key at the remote, and then a marker that was not replicated is deleted at the source | The old version is copied again, above the client's object. **New with the fix:** at 8a011b75 that object stays current | No marker | A copy for `Reordering` replaces any current object, also one that is no copy |

The other changes were reviewed by reading only:

| Change | Verdict |
|---|---|
| The check of invariants, seed 1016 | Right. No run sends a violating value. Only the first run of a change that continues a round is exempt from the report, and only if it does not commit |
| `pause_and_check_parts`, and the audit's `may_have_written_part` | Stricter, as the [eighth review](changed-tests-review-8.md) asked |
| `downloads_from_a_stalled_set_time_out_...` | The old test required a defect. One of six GETs may now get one specific refusal instead of a timeout. All must still get 503, and the limit of 50 s is new |
| `near_miss_fails_the_check_but_a_node_still_starts`, in e6f80e46 | It waits for the same log line, so it no longer requires that line by the time that the node is up |
| The probe of ports, and the fix's unit test | No assertion was removed. The new test covers neither a replica nor the worker |

## Leads

- Two movers log more moves than they make: 13 for 12 members, and 17 in an earlier run. Presumably both report a plan that they have made independently, which would also count twice in the audit log.
- By the code, a broken link of the mover may also stop `create-sets`, and a drain whose source dies waits for `repair.spare_delay`.
- With a latency of 30 ms on disks of 4 MB/s, ingest fell to 66% of the roofline in one run.
- Not tried: a running disk that falls over 32,768 objects behind, a stream of small repairs that may starve a large one, and a graceful stop beside a stalled disk, whose streams now last up to a minute.
