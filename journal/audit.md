# The audit

The simulation leaves out HTTP, admission, TCP, real files and a second set, and it was written
together with the store. The audit was written separately, from the promises and the documented
formats. [docs/testing.md](../docs/testing.md#the-audit) describes it and has the commands.

## Design

| Question | Choice | Reason |
|---|---|---|
| When to judge | Afterwards, from a file | A reply can be explained by a request that is still running. Checks of unfinished histories gave 5 false violations |
| Partitions | 132 loopback relays, and one configuration file per node | Packet filters need root, and a hook in the transport would trust the code under test |
| 503 | Counts as "never takes effect" | Treating it as unknown would excuse almost any read |
| Size of the linearizability search | The shared keys change every 300 operations | It is exponential in the requests of unknown outcome |
| Garbage collection | A grace period of 1 s, and a sweep every 5 s | With the defaults, hardly any deletion meets a fault |

The simulation's linearizability model checked no refusals: a wrong `PreconditionFailed`,
`NoSuchBucket` or `BucketNotEmpty` passed. It now does, and both checks share it.

## Runs

Each ran on a virtual machine with 6 cores, at times beside a second audit.

| Commit and build | Runs | Rounds | Requests | Violations |
|---|---|---|---|---|
| `9fcac29`, debug | 10 | 15 | 162,135 | 0 |
| `e95f5f2`, debug, seeds 1 to 10, default options | 10 | 100 | 1,295,722 | 0 |
| `7242186`, release, seeds 11 to 20, `--rounds 2 --races 100` | 10 | 20 | 217,795 | 0 |

Only the last row has the restart of 8 nodes before repair. The short test passed 9 of 9 finished
runs on 2 cores, in 103 to 157 s. The long runs took 14 to 18 minutes each, and contained:

| Case | Count |
|---|---|
| Parts, and objects, whose files were counted after the reply | 182,915 and 66,670 |
| GET responses compared with the written bytes | 168,488 |
| Keys checked for linearizability | 90,912 |
| Replies of 503; of 500; timeouts and broken connections | 231,227; 2,356; 17,487 |
| Wipes and rollbacks, each of 4 nodes | 200 |
| Losses of 4 shards | 10 times all 495 |
| Status answers compared with the facts; returns to 12 holders | 747; 240 |
| Complete against Abort: won, lost | 1,792, 8,399 |
| Complete against another part list | 5,146, 5,094 |
| Complete against a re-uploaded part | 3,115, 7,077 |
| Complete against the same Complete | 10,238 |

## Can it fail?

Unit tests give every rule a doctored history. We also put one defect at a time into a copy of the
store, and ran the short test once on each.

| Defect | Violations |
|---|---|
| UploadPart does not read the register after its commits | 14 of P2 |
| Abort succeeds although it lost the race | 12 of P6 |
| Conditions are not evaluated at publication | 5 keys not linearizable |
| A failed register read counts as an absent key | 409 keys not linearizable |
| DeleteBucket skips the scan after its mark | 3 keys not linearizable |
| Complete counts disks that lack a shard | 3 of P3 |
| The inventory pass ignores missing files | 17 of status and 66 of P4, in an unfinished run |

The last run spent 90 s on each unreadable key. A run now ends at the first one.

## Findings

**The first run failed, and the test was wrong.** It required every object to return to 12 holders,
but had wiped 3 holders of an object that was acknowledged 2 s earlier with 10. P4 does not cover
that. Wiping only a healthy cluster would have removed the most interesting cases, so the rule became
exact instead: an object may be lost only if fewer than 8 of its holders at the acknowledgement
survived, no recovery has finished since, and status exits with 2. A model that had not written that
change reviewed it. The long runs lost 798 objects in this way, about 4 for each loss of 4 nodes. In a sample,
most had had under 3 s without faults, which is the delay before repair starts. "Any 4 disks" is
true only of a healthy cluster.

**An earlier attempt can outrank an acknowledged one.** We gave a paused gateway whole bodies, had
other bodies acknowledged elsewhere, and resumed it. If the client had closed its connections, 0 of
228 stale parts and objects took effect, from 100 bytes to 2 MiB, over HTTP and TLS. If no close
reached the gateway, 24 of 24 did. A server cannot tell such a request from a new one, so this is a
documented limit of P2.

**P9 has a gap for parts that are already lost.** In simulation seed 4129, 4 disks lost their state
and served again with undecided markers, 3 more lost theirs, and an acknowledged part looked absent.
Commit `4733695` made the simulation wait for decided markers, which was less strict than before.
Commit `40a444e` restores the timing and excuses only ListParts. A model that had not written it
accepted it, with two objections:

- The exception is narrow but not exact. It covers every part of an upload that began before the
  excess loss, a disk also counts as behind for other keys, and any listed body passes. In seeds 0 to
  1,999 it never applied. With markers removed from the store, it excused 17 parts, and 21 seeds still
  failed.
- [The argument](simulation.md) that every fix harms a tolerated history holds for rollbacks, which
  look like restarts. It does not cover wipes: a blank disk knows that it lost state, and more than 4
  records of that could justify a 503. We did not build this, since the part is unreadable either way.

**Start numbers in shard commits** (`7ab2211`) had the same review. We found no unsafe history.

| Question | Finding |
|---|---|
| Does it cost availability? | Only a retry, if a disk restarts between its commit and the ninth and no tenth disk commits. Killing and restarting 11 nodes in turn, with 30% stragglers and no retries, failed 0 of 6,039 parts. After all nodes were killed and 7, 8 and then 9 ran, 16 concurrent parts and Complete succeeded |
| Is the model as strict? | It lost an excuse, but explores 3 losses before the acknowledgement instead of 5. One run with 4 passed (4,890,412 states); 5 exceeded 11 GB |
| Does the model match the store? | It gave every respondent the start numbers of all others, also in steps that send only the caller's. It is corrected, and still passes |
| Would a test notice the check's removal from the gateway? | 2,000 seeds did not. `shard_commit_of_a_disk_wiped_since_does_not_count` now does |

Our first correction of the model was wrong: a disk that merged an eighth peer did not read that
peer's start numbers. The checker found a violation in 17 steps, so safety depends on that read.

**Code review** of deletion, Complete, reads, repair, scrub, status, listing, the register log, body
verification and access rights gave no reproducible defect. Two suspicions did not hold:

- The XML parser might trim keys in DeleteObjects and so delete a neighbour. All 13 keys with spaces
  and line breaks deleted only themselves.
- A set of over 50,000 objects cached its whole status, so it could report health after a disk had
  died. This had been fixed meanwhile: only the object count is cached.

## Final audit

Models that had written none of the store ran these on 14 or 16 cores, two or three at a time.

| Commit and build | Seed | Rounds | Requests | Violations |
|---|---|---|---|---|
| `fb09950`, release | 31 | 10 | 155,574 | 0 |
| `fb09950`, release | 32 | 10 | 172,083 | 0 |
| `ffed199`, debug, `--rounds 5` | 33 | 5, and ended in the last recovery | 51,553 | 1, of the return to 12 holders |
| `26362ca` with the audit of `af6d05d`, release | 33 | 10 | 180,470 | 0 |
| The same | 34 | 10 | 167,609 | 0 |
| `f3ac942`, release | 35 | 10 | 188,415 | 0 |
| `f3ac942`, release | 36 | 10 | 180,663 | 0 |

**The first run of seed 33 failed, and the test was wrong.** An object was acknowledged with 10
holders, and 3 of them were wiped 1 s later, which P4 does not cover. Status named it and exited
with 2. The audit deletes such an object, but it identified shards by MD5, and counted 8 for part 1.
That body had been sent three times, and repair found only 7 shards of the published attempt: 5 disks
reported it as pending, although 4 were wiped. The attempt id selects which shard a disk stores, so
attempts cannot in general be combined. The disks were not kept, but a disk that misses the retry of
a part and Complete reproduces the same repair error and pending bytes. If that disk misses only
Complete, repair uses its shard and the cluster becomes healthy.

Since `af6d05d` the audit counts the holders of the attempt that has the most. A seed does not fix the
timing, so the second run of seed 33 is no replay. A model that had not written the change accepted it:

| Question | Finding |
|---|---|
| Is it as strict? | P1 and the status rule are stricter. P3 and the rule that excuses a lost object are unchanged, and still match shards by MD5. `InvalidPart` is newly accepted if only a mix of attempts has 8 shards, and only if wipes or rollbacks explain it |
| Can concurrent attempts split the 9 holders of P1? | No. A disk keeps every attempt until the object is published |
| Can an unpublished attempt hide a loss? | Only until the holders delete what the manifest omits. At most 3 other disks keep it |
| Can it report a false violation? | In one case, which we have not seen: after a state loss, an unacknowledged attempt has as many shards as the acknowledged one, some on the affected disks. The check may then pick it and fail to account for 9 |

**Simulation seed 6151 failed, and that test was wrong too.** A model that had not written `1b96cbb`
traced the seed and accepted the change. A DeleteBucket reached a paused gateway at 107.32 s, and its
client disconnected. It ran from 145.896 to 145.952 s and deleted the empty bucket, which the
convergence check's CreateBucket had confirmed at 145.928 s. That is linearizable. The check now
creates the bucket again, but only if the history is linearizable; with that DeleteBucket omitted from
the history, the seed fails. Each DeleteBucket of unknown outcome can excuse one disappearance of the
empty scratch bucket, as it already could during faults, and never the loss of an object.

**A retry on an isolated node waited 0.5 s past its timeout, which breaks P8.** It took 8.51 s with a
timeout of 8 s, because the wait for a probe came first. The audit allows 9 s of delay and could not
see it. Since `ffed199` timeouts count from the request's arrival, and it takes 8.00 s.
`wait_for_a_probe_counts_toward_the_queue_timeout` fails without that commit.

The newest promises had no check from outside, so we checked them once on local clusters:

| Promise | Result |
|---|---|
| Isolated node | Detected in 4.0 s. New first attempts got 503 after 0.5 s. No refused or abandoned Put or Delete took effect after the partition |
| Small receive buffers | 40 bodies of 8 MiB read back exactly. In a second burst, 27 of 40 connections still got the full buffer, since its size changes only at an accept |
| Overload order | Retries, PutObject, the oldest upload, the newest. An underloaded set keeps the order of arrival |
| Late nodes | 2 were skipped, and used again afterwards. No upload failed, and nothing was skipped, with 3 late and 1 dead, 2 late and 3 dead, or 5 late; each of those three cases finished only one object |
| Backfill on saturated disks | From 6 common holders to 9 in 24 s and to 10 in 44 s. Complete rebuilt nothing |

[Admission](../docs/design/admission.md) now states these exceptions, and one more: without
`amz-sdk-request`, a part that had its permit outlasts one queue timeout of isolation, not two.

## Review of `write.offload_late_nodes`

A model that had not written `f3ac942` found no wrong answer and no lost availability. With the switch
off, as in seeds 35 and 36, every phase asks all 12 members and lateness follows the old rule. With it
on, a read that omits late members needs the same quorum of equal votes. After an error, a disagreement
or 100 ms it asks all 12.

We delayed every call from one gateway to 3 nodes by at least 500 ms. Each check passed twice with the
switch on, and once with it off:

| Check through that gateway | Result |
|---|---|
| Calls per HEAD | 9 with the switch, 12 without |
| GET after each of 400 overwrites and 100 deletions through another node | None was stale |
| 3 other nodes dead, so writes need all late nodes | A multipart upload completed |
| 4 other nodes dead, so reads need all late nodes | It read back exactly, and the listing had all 6 keys |
| The delay ends and the nodes restart | It returned to 12 holders |

`offloaded_late_node_is_used_when_a_quorum_needs_it` checks both quorums with one late node. It passed
16 of 16 runs, and fails if an unsuccessful partial read returns its error or counts as an absent key.

Register reads do not poll the members that they omit. In one run with only HEAD requests, the last
node was asked again 20 to 30 s after the delay had ended, not after 2 s. That costs at most 100 ms per
register read.

## Review of the restored tests

The same model compared `18fa244` and `cbb4775` with the original tests. It ran the RPC tests, and only
read the client test and the scenarios.

| Weakened by | Check | As strict as the original? |
|---|---|---|
| `7242186` | A closed connection is not reused | Yes. With reuse allowed, the test hung, so it now has a timeout. Without pruning, the new test fails |
| `6a0bd46` | A call fails without waiting | Only for a paused peer, where removing the outage check fails the test. A dead peer now gets a connection attempt by design, and its test does not bound that time |
| `4a11df7` | No client logs "socket is closed" | Yes, except for the CRT client, which logs an orderly close that way. Its log is checked for failed requests and failed connection attempts instead |
| `8e2554f` | 90% of the disk roofline | Yes, with a second target. `small-parts` must miss it: the shard format allows 67% |
| `5149841` | 90% of a whole run without faults; send buffers of 256 KiB | Yes, with a second target |
| `bfa7eae` | `starved-gateways` | Yes: the same load, targets and 160 s of 5 ms in every 305 ms. The fault starts after 20 s instead of 10 s, and each node has its own timer |

## Review of the tests that changed after 0.1.0

A model that had written none of these changes read what the existing Rust tests have lost or
changed since `4694984`. It ran no mutations for this review.

| Change | As strict? |
|---|---|
| `paused_attempt_cannot_outrank_its_retry` expects 500 | Yes. The attempt has sent Commit, so 503 would now be a false promise. The status is still exact, and the retry's body must still complete and read back |
| `shard_commit_of_a_disk_wiped_since_does_not_count` expects 500 | Yes, for the same reason. Counting the wiped disk still gives 200 and fails |
| The archive generator of `stored_formats` | Stricter. The first archive is unchanged and keeps all its assertions. The new one adds two sets, repair, trim and scrub |
| `arbitrary_input_yields_no_more_bytes_than_it_has` | No: every input began with a valid prefix. Half are arbitrary from the first byte again |
| The fuzz encoders | No. They follow the new format, but a mutated size failed the prefix's CRC and never reached the size checks. Each input now also runs with repaired checksums |
| The part model | Stricter: a later winner needs 9 commits instead of 5, and an undecided answer needs fewer than 8 shards. Its new step, a late open that drops an outranked shard, is what the disk does |
| The audit's part rules and manifests | Stricter: a part that got 503 may not win, and holders must share one manifest |
| Tests that slept | Each waits for the event that the sleep stood for, and the bucket race must have both outcomes |
| `connections_past_the_limit_are_closed_until_others_end` was removed | The behaviour changed. Its replacements still check the limit |
| The unit test of backfill's target choice was removed | The function is gone; the test of `choose_holders` has its cases for a quorum |

Under random faults the audit compared only a count of files with 9, and added every disk that had
lost state during the request. It now also samples the recorded holders after each fault, and requires
the files on each one. A holder is excused only by its own loss, after the publishing request began
and after the last recovery. A loss *during* that request is still excused: from outside, it cannot be
told from one during the publishing round, which [cannot be excluded](holders.md#the-remaining-interval).
The directed phase and the simulation, which sees the rounds, excuse less. The short audit took 71
samples, with no violation.

The same model changed two checks itself, and nobody has reviewed that: the simulation's holder check
(see [holders.md](holders.md#the-remaining-interval)), and the part model, which lost the weakening
`RestartedMembersVote` to the [checks of start numbers](start-numbers.md).

## Review of TLS records, group commit and flow control

A model that had written none of this code read it for lost data, wrong answers, hangs and panics. It
found two ways to refuse writes for which there was capacity, and nothing that loses data.

| Finding | Cause | Test that failed |
|---|---|---|
| A set whose quorum needs a node that answers late admitted no write at all | To make uploads skip it, such a node counted as having a delay of 60 s. Admission read the same number, and its limit is below 10 s | `late_node_is_used_when_a_quorum_needs_it`, with a second write. Its only write had been admitted before the gateway knew of the dead nodes |
| Waiting requests timed out although their set had room again | The oldest waiter polled for all, and its successor began a new 100 ms. While requests expired more often than that and none arrived, nobody polled | `room_is_noticed_while_requests_time_out_in_quick_succession` |

**TLS.** Nonces, limits, key updates, alerts and the channel binding were read against RFC 8446 and
5246. A node answered OpenSSL and Python correctly with 3 ciphers in each version, padded records, key
updates with and without a request, a retried ClientHello, TLS 1.2 resumption, input sent byte by byte,
and a request in the segment of Finished. It refuses renegotiation. It found three deviations, none of
which accepted unauthenticated data, and all are [fixed](credentials.md#the-record-layer):

- The outer type of a TLS 1.3 record is authenticated, but not required to be 23.
- After the peer's fatal alert reads fail, but writes do not.
- TLS 1.2 with AES-GCM cannot change keys, so a connection fails after sending 2^24 records, at most 256 GiB.

**Disks.** Group commit, directory commits, the zero-grown log and the space account were only read.
Each acknowledgement follows the fsyncs of the file and its directory. Only the log repeats a failed
fsync, and it writes the bytes again first.

| Changed test | As strict? |
|---|---|
| `oldest_upload_goes_first_only_if_most_requests_will_time_out` was removed | No: the rule still exists. Restored in `crates/admission/tests/waiting.rs` |
| The tests of hedging, refused Creates, the order by permits held and by underloaded sets, and the extra permits of retries were removed | Those rules are gone |
| The tests of outliers, backlogs and member selection were removed | The code is gone. The write meter, the monitor and the selection have their own tests |
| `random_traffic_stays_within_every_bound` | Stricter: the same assertions, with delays and requeuing |
| The tests of stream states | The same assertions, and one more test |
| The simulation's admission | The same assertions. It sets no delay limit and never requeues, so only unit and cluster tests cover that |
| `connections_past_the_limit_are_closed_until_others_end` was replaced | No: nothing reached the refusal of a connection any more. Restored with busy connections |
| The simulation's holder check | Weaker, and [necessarily so](holders.md#the-remaining-interval). It excuses by when a round began, so also one whose prepare replies could have shown the start. A round that begins after the recovery is not excused, and the check of status covers the rest |
| The part model without `RestartedMembersVote` | Yes. The removed variant is now the model's real protocol, and is checked to be safe. `store_record` still applies the rule, which only counts fewer replies |

## The tests of each promise

Cluster tests are named by their module in `crates/barrow/tests/cluster/`.

| | Promise | Audit | Cluster tests | Model checks and simulation |
|---|---|---|---|---|
| P1 | An acknowledged part is fsynced on 9 disks | Counts the files after each reply | `stragglers` | The simulation counts the really synced shards |
| P2 | Retrying a part is idempotent, and the last acknowledged body wins | Every ListParts and Complete; races with a re-upload | `stragglers`, `completion` | `part_versions` model; simulated races |
| P3 | Complete succeeds only if 9 disks each hold every listed part; otherwise nothing is published | Counts shards and manifests after each reply; compares recorded holders with files | `completion`, `repair` | `completion` model and every simulated read compare recorded holders with files |
| P4 | An object reads back exactly while any 8 of its holders survive, with all else gone | Restarts only 8 nodes, before and after repair; all 495 losses of 4 shards | `main_job`, `reads` | Every seed ends with a read from 8 disks |
| P5 | GET returns one whole object or not-found | Compares all received bytes, also of a broken response | `reads`, `garbage` | Every simulated read |
| P6 | Complete against Abort ends one way | Races with Abort, another Complete and the same Complete; GET, HEAD and listing afterwards | `completion` | `completion` model; simulated races |
| P7 | An overloaded node answers SlowDown before it reads the body | Each request gets `100 Continue` or SlowDown, never both | `s3_api::limits` | |
| P8 | Bodies in flight, queue length and waiting time stay within their limits | Measured on the wire, and by the peak metrics | `s3_api::limits`, `isolation` | Random traffic in `crates/admission/tests` |
| P9 | Faults never cause a wrong answer; a store that cannot tell answers 503, not 404 or `InvalidPart` | Each key is linearizable; each refusal needs a cause in the history | `catch_up`, `disks` | Register models; linearizability of every seed |

| Further promise | Stated in | Checked by |
|---|---|---|
| An acknowledged PutObject is as durable as a completed upload | Uploads | Audit (counts the files); simulation (reads after power loss) |
| A repeated Complete gives the same result, and replaces no newer object | Uploads | Audit; `completion` |
| A PutObject, copy, deletion or change of a lock or tags is applied once per invocation id | Uploads | Simulation (late duplicates); `s3_api::repeats` |
| Conditional writes and the `overwrite` right are decided atomically | S3 | Audit (conditions); `completion`, `s3_api::access` |
| A listing shows every change acknowledged before it | Uploads | Audit, simulation; `listing` |
| A version exists until it is deleted, a locked one is not deleted, and an expired one is | Versioning | Audit, simulation, `versions` model; `versions` |
| A jump of the clocks neither ends a retention nor expires anything | Clocks | Simulation; `clocks` |
| No write is acknowledged in a deleted bucket | Uploads | Audit, simulation, `bucket_deletion` model; `completion` |
| A Put, Complete or Delete that gets 503 never takes effect; after 500 it may | Metadata | Audit, register models |
| The same holds for a part, and a failed attempt leaves one body usable | Write path | Audit, simulation, `part_versions` model; `replaced_parts` |
| A delayed part does not undo one that was signed later | Write path | `replaced_parts`; unit tests of `crates/protocol` |
| Overlapping attempts of a part are all acknowledged | Write path | Simulation; `s3_api::part_attempts` |
| A listed part is readable, and an acknowledged one is omitted only if it is lost | Write path | Audit (compares Complete with ListParts), simulation, `part_versions` model; `s3_api::part_attempts` |
| A client that could overlook a late error gets no early 200 for a copy | S3 | `s3_api::copies` |
| An interrupted change of a bucket finishes by itself, and writes continue | Cluster records | Simulation (written schedules) |
| Status never reports more redundancy than the disks have | Repair | Audit, simulation; `operations` |
| Status exits with 0 only if every earlier write is on 12 disks | Repair | Simulation; `status`, `open_uploads`; audit (only after the load has ended) |
| A retired disk is refused, and salvage restores what has not changed since the reset | Retirement | Simulation, `retirement` model; `salvage`, `lost_sets` |
| Objects return to 12 holders without an operator | Repair | Audit, simulation; `repair`, `disks` |
| Bytes that fail their checksum are never served | Repair | `reads`, `repair`, `catch_up` |
| A wrong shard is never served, and a failed read has its file repaired | Erasure coding | Simulation; `integrity` |
| A message or shard that is damaged between nodes is refused, and repair never copies wrong bytes | Erasure coding | `integrity`; unit tests of `crates/rpc` |
| Only garbage is deleted, and a slow GET survives an overwrite | Uploads | `garbage`, `completion` model; audit with a grace period of 1 s |
| All garbage is deleted | Uploads | Simulation; `garbage` |
| Only an idle or abandoned upload expires, whatever the clocks show | Uploads | `garbage`; simulation |
| A damaged body or an unsupported request changes nothing | S3 | `s3_api::bad_input` |
| Unmounted, foreign and locked disks are not written | Disk format | `disks` |
| Status names a disk that cannot read or store within 15 s | Probes | `devices` |
| A full set reads and deletes, and takes no upload that would get under 11 holders | Space | `full_disks` |
| New keys leave headroom for overwrites, and wait for a set that has space | Placement | `placement`; unit tests of `crates/gateway` |
| Later versions read the stored formats, unknown formats are left untouched, and upgrades are rolling | Versions | `stored_formats`, `stored_formats::upgrade` |
| Formatting and a changed layout leave existing data untouched | Disk format, Configuration | `disks`, `operations` |
| A cluster recovers from a power failure without an operator | Runbook | Simulation; audit (SIGKILL of all nodes) |
| SIGTERM lets requests finish, and uploads survive a rolling restart | Commands, Runbook | `operations`; `tests/operations/test_haproxy.py` |
| Reads and writes proceed without slow and stalled disks while a quorum remains | Write path, Erasure coding | `stragglers`, `reads` |
| A slow client or set cannot keep every permit, and other requests do not wait behind parts | Admission | `s3_api::limits`; unit tests of `crates/admission` |
| A slow reader or set blocks no other download, and downloads stay within their memory bound | Admission | `slow_readers`; `crates/admission/tests/isolation.rs` |
| Idle connections, a low descriptor limit, an unread log and a resolver outage stop no request | Limits, Deployment | `s3_api::connections`; unit test of `crates/rpc` |
| A node that is far slower than its peers fails its health check, and never all nodes do | Monitoring | `s3_api::health`; unit tests of `crates/s3` |
| An isolated node fails its health check, refuses first attempts and holds retries | Admission | `isolation` |
| The oldest uploads go first when most requests will time out | Admission | Unit tests of `crates/admission` |
| Writes skip a node that keeps answering late | Write path | Unit tests of `crates/set_client` (the rule); `stragglers` (rebuilds do not count) |
| The parts of open uploads count in status, and return to 12 shards | Write path | `open_uploads`, `stragglers`. The priority is not tested |
| Every lost key is listed and can be restored; only lost objects are deleted | Runbook | `lost_objects`, `tests/clients/test_restore.py` |
| The memory of uploads is bounded | Admission | `stragglers` (the budget), `s3_api::limits` (receive buffers). The total is measured, not tested |
| Data needs a valid signature and the right | Security | `s3_api::access`, `operations` |
| A revoked key works on no node, and differing configurations degrade status | Security | `s3_api::revocation`, `s3_api::configuration` |
| A node serves only peers that have the cluster secret | Security | Unit tests of `crates/rpc` |
| Secret files are private, and no secret is logged | Security | `setup`, `operations` |

## The audit of 0.2.0

CI failed once in the versions round: status exited with 0, 4 nodes were killed, and a version got 503. That
round alone, repeated with shorter faults, failed twice in about 35 rounds, and the logs showed surviving
disks without the version's files. Status did not count a version whose gateway had stopped before its
flush. After [that fix](review-holders.md), 150 rounds passed.

Models that had not written the code then read each area, and fixed what they found. Only one area
reached a review without a new defect, and the last fixes of the others are unreviewed.

| Area | New defects in each review | What the last review found |
|---|---|---|
| [Complete and holders](review-holders.md) | 5, 2, 0 | |
| [Ownership, buckets and expansion](review-ownership.md) | 5, 2, 2, 2 | Failed resets, with a wrong clock or a further lost database |
| [Versions and garbage collection](review-versions-placement.md) | 6, 4, 1, 3 | Old disks that return after a reset |
| [Group commit and recovery](review-recovery.md) | 6, 1, 2 | Disks without a free block |

Most late findings are in `reset-set`, which neither the random seeds nor the recorded histories ran then.

| Check | Build | Result |
|---|---|---|
| A history with TLS, 4 sets and parts of up to 64 MiB; 10 rounds | 272919c | 157,946 requests, no violation |
| An hour's soak | 0bc0c82, with two placement changes that were not kept | 484,445 requests. From the second quarter to the last, memory rose 6% and descriptors fell 2%. No file was left |
| Simulation | 569a56c; 33d5058; eeae90b | 12,000 and 2,000 with versions; 31,275; 37,680 seeds. None failed |

Two earlier runs of that history ended when the relays ran out of descriptors; they now make new connections wait.

`inventory_pass_repairs_missing_and_truncated_files` timed out once, at a load average of 950. By reading, two passes
of half a second postpone the next by 200 times that. The pause now counts at most a seek for each object and
shard. The test is unchanged, and its failure was not reproduced.

## The audit of status in 0.3.0

A model that had not written it tried to break [what a healthy status proves](status.md). It partitioned, paused and
rolled back 3 nodes, and truncated and removed their files, with inline objects, versions, a deletion, bucket tags and a
replaced part. After each exit status 0 it emptied 4 other disks, and nothing was lost. The defects were in changes
*during* the command, and in the choice of the reporter. Each was reproduced, on a cluster or by a written schedule.

| Defect | Cause | Fix |
|---|---|---|
| Exit status 0 with 9 shards, if the part is sent again | The repetition counted as a later write, and only it gets backfill | It inherits its predecessor's position before the barrier |
| Exit status 0 with 11 holders, if a disk returns | The first scan awaited only what live disks lacked | It awaits every new object that lacks a holder |
| Exit status 0 beside nodes of 0.2.0 that lack a record or shard | The command asked an old node, and old disks counted as confirmed | It prefers an upgraded node, which compares their digests with its own |
| Exit status 2 without a fault, in 1 of 164 commands | An examination saw Complete delete an unlisted part | It reads the key before it records a missing shard. Then 0 of 295 |
| With 4 broken links of the first node, status and the gauges said "at risk", and counted objects twice | That node still reported | A node that reaches more disks is preferred |
| `at-risk` omitted objects of a lost set whose survivors had restarted | It used one survivor's index | Survivors copy each other's records, and the list says if it may be incomplete |

An operation now races status with such changes. About 50 random seeds each did not find the first or the fourth defect, so
the written schedules stay.

Ten minutes of peak load without faults remain unproven. With an unoptimized build and a load average of 30 to 170, uploads
skipped 381 shards, and 62 of 98 commands were not healthy. Two disks that were judged slow for 3 s began that, and the
rebuild of their shards took over 30 s. Crediting a disk with repair's share of its rate gave no new exclusion in 3 runs,
against one in 3 without, which proves nothing.

## The audit of 0.3.0

A model that had written none of the release ran these with release builds, on 32 shared cores at a load average of 60 to 250.
It found no defect of 0.3.0.

| Check | Commit | Size | Result |
|---|---|---|---|
| Seed 41: TLS, 4 sets, parts of up to 16 MiB, 4 rounds | `d0f541a` | 37,760 requests | 2 violations of an outdated rule |
| Seed 43: the same with 64 MiB and 6 rounds | `9c30258` | 81,010 requests | 2 of the same rule |
| A soak of 12 minutes | `d0f541a` | 43,660 requests | Passed. Memory rose 8% and descriptors 1%. No file was left |
| `power_loss.py`, on XFS and ext4 | `d0f541a`, `1ca608b` | 80 cuts, 686 parts, 579 objects | Passed. With `--ignore-flushes`, the second cut lost a part |

**Both histories failed, and the test was wrong.** It required ListParts to show every acknowledged part. Four parts with 9 to 11
shards had lost all but 6 or 7 to a wipe or rollback, 0.1 to 6 s after their acknowledgement. The files confirm that for three,
and status for the fourth. ListParts now omits such a part, so that a resuming client sends it again.

Since `1ca608b` the audit accepts an omission only if state losses explain it, by the rule that it already had for lost uploads.
That rule knows only the holders at the acknowledgement, so alone it could excuse the omission of a part that backfill has saved. A
second rule therefore requires Complete to accept exactly what ListParts has shown, unless a part or a disk has changed in between.
We checked the same two files again, without a new run, and none of these checks failed:

| Promise | Checks | Promise | Checks |
|---|---|---|---|
| P1 | 28,120 | P7 | 288 |
| P2 | 41,962 | P8 | 582 |
| P3 | 11,584 | P9 | 133,490, with 4,676 of the new rule |
| P4 | 27,674 | Status | 274 |
| P5 | 46,683 | Return to 12 holders | 40 |
| P6 | 43,052 | Versions | 1,086 |

No other rule is weaker than at `6448a9d`, and the one for lost uploads is stricter. The linearizability search has gained a step
limit, beyond which it accepts a key, but only the simulation sets one.

### Histories of the new promises

The audit has no client that resumes or copies, never resets a set, and waits for a healthy status only after the load. A temporary
script recorded those cases without TLS and with bodies of up to 1.3 MB, at commits from `d0f541a` to `1ca608b`. It made 75,435 requests
to 12 nodes under kills, pauses and stragglers, and 46,576 to 24 nodes for the resets.

| Promise | Cases, all correct |
|---|---|
| A client that crashed during 5 parts can resume from ListParts | 1,564 uploads |
| Overlapping attempts get 200 without a fault, and Complete accepts the listed one | 1,172 attempts; 1,265 uploads |
| A copy has a current body of a source that is being overwritten | 1,500 copies |
| Exit status 0 under load covers all earlier writes. We then killed all nodes, emptied 4 and read from the other 8 | 12 times, and 4 without killing the 8. All 1,617 open uploads completed |
| After 5 to 8 disks are replaced, a reset and a salvage under load and kills lose and resurrect nothing | 30 resets; 25,310 reads of keys and 6,686 of versions |

On 0.2.0 the same script fails: 20 of 683 resumed uploads got `InvalidPart`, and 30 of 77 overlapping attempts got an error.
Its checker first had the audit's mistake, and reported 3 omitted parts. Each was acknowledged after status had begun, and less than 1.2 s
before the wipe. It now excuses such parts, and uploads that ran during a wipe.

Two rolling upgrades from 0.2.0, each with a rollback of 3 nodes, made 55,918 requests. Five resumed uploads got `InvalidPart`.
A node of 0.2.0 had answered each one's ListParts, so that is the released defect. The first run ended before its wipes, because the
script did not abort those uploads and status stayed at 2.

A reset or salvage fails if a survivor's node is killed, and its repetition succeeds. Its error then begins with
"a stored record is unreadable", although only the connection was lost.

No history covered wrong clocks, wrong shards, access rights, interrupted changes of bucket settings, expansion, headroom, object lock
across a reset, or the simultaneous loss of several sets. Those have only [their tests](#the-tests-of-each-promise).
