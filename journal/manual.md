# The structure of the manual

## Problem

Before this work, `docs/` had 47,490 words and the changelog 8,800, against an aim of 22,000 for `docs/`. Reading all of it in one sitting showed three defects:

- **No separation.** 38 pages lay in one directory without an index. An operator found the exit statuses of `status` in the page on repair, the audit log in the page on monitoring, and the
  step after a power failure behind four sections of mechanism.
- **Thresholds instead of reasons.** The design pages listed every timer and fraction, each of which also stands beside its constant. They drifted, and they hid the reason for the mechanism.
- **Compression.** Earlier attempts to save words had removed subjects and definitions: "A request that only it refuses gets 503", or table cells with two limits and two errors.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Rejected. That had caused the third defect |
| Move the design, test and format pages into READMEs of the crates | Rejected. It would bring `docs/` near the aim without removing a word, and the package would lose them |
| Delete the design pages, and rely on the module documentation (18,000 words) | Rejected. That has no overview across crates, and user pages link to the reasons |
| Split the runbook by subject | Rejected. Status messages name its headings. It has four groups and a table of contents instead |
| Merge the cluster records into the page on metadata | Tried and undone. The result had two subjects |
| User pages at the top, and `docs/design/` with mechanisms and reasons only | Chosen |

The rule for a number: it stays if a user can observe it or must plan for it. Otherwise it stands only beside its constant, and the design page names the module.

## Result of the first pass

| Pages | Words before | After |
|---|---|---|
| Users and operators | 24,876 | 23,751 |
| Design, with the architecture | 16,816 | 11,031 |
| Testing and benchmarking | 1,766 | 1,742 |
| Measurements | 4,032 | 4,682 |
| All of `docs/` | 47,490 | 41,206 |
| `CHANGELOG.md` | 8,800 | 2,468 |

The counts are from `wc -w`, so they include code blocks and the bars of tables.

**The aim of 22,000 words is missed.** The guess was that the user pages would shrink by a third. They shrank by 5%, because they repeated little, and because readable sentences are longer
than compressed ones. They also gained the index, and the sections from the table below. What remains there is procedures that tests run, reference tables and promises. To go much further, a feature
must go with its pages: reset and salvage take about 2,000 words, and backup with rclone 1,000.

## What moved where

| Content | From | To |
|---|---|---|
| Exit statuses, JSON and workers of status | Repair | Monitoring |
| The audit log | Monitoring | Audit, with the controls |
| The upgrade from a release before 0.4.0; what a reset by 0.4.0 can have left | Runbook; Retirement | The changelog's upgrade steps |
| The upgrade steps of 0.2.0 to 0.4.0 | Three procedures | One procedure, and one table of changes for each release |
| The registers of noncurrent versions | Versioning | Metadata |
| The sources of the first counted time; ties between clocks | Clocks | `gateway/src/cluster_records/counted_time.rs`; `set_client/src/peer_clocks.rs` |
| The thresholds of the reserve | Disk format | `disk_types/src/reserve.rs`, which lacked one |
| Thresholds of admission, hints, placement, scheduling and request order; format version numbers | Design pages | Already beside their constants |
| About 200 fixed defects of 0.2.0 to 0.4.0 | Changelog | Removed. `journal/bugs` and the history have them |

## False statements

Metric names were compared with the source, numbers with the constants, and options with `--help`. The quick start and about 40 rights, limits and error codes were tried on a local cluster, and the tests
of the procedures were run. Behaviour under faults was only compared with the module documentation.

| The manual said | In fact |
|---|---|
| Status is `degraded` while spares are suspended | It says `needs attention`, and exits with 0. A script would not have noticed |
| A key with a prefix may read every setting but lifecycle rules, tags and CORS rules | Notification and replication rules get 403 too |
| Notifications and replication stood under "Not supported", and their rights were missing | Both work, with `configure` and `read` |
| A key's record logs 32 evictions | 512 |
| The table of workers was complete | It lacked at least 5. Monitoring now groups the main ones by what is late when they fail |
| A node stays within `memory.budget`, apart from hints | Replication takes up to 2 GiB for each remote outside it |
| Below 16,384 open files, a node lowers connections and permits | It lowers each only if that does not fit. With 160 permits, that begins at 18,432 |

## The second pass

The first pass concluded that the user pages repeated little. That was wrong, because it had compared them only with each other. The second pass compared each paragraph with
`--help`, the texts of status and of errors, and the module documentation, and kept it only if a reader needs it *before* running the command.

| Cut | Where it stands |
|---|---|
| The page of commands, and sentences that describe one option | `--help`. The local cluster's files moved to the quick start |
| The tables of disk states, spare states, refusals of `can-stop` and causes of a stuck expansion | Status and those commands print each with its next step: `crates/barrow/src/admin/problems` |
| The table of workers | Status names the failing one with its error. The table had 27 entries for 57 workers |
| The table of mistyped values | The error names the value and the cause: `crates/config/src/near_misses.rs` |
| The full list of audit fields | Each line, and `crates/s3/src/audit.rs` |
| The fixed parts of `memory.budget` | `crates/config/src/memory.rs` |
| The steps of a reset, damage to the register log, probes, and the rules for ids that are not unique | The module documentation |
| Five cases that both the promises and the known issues described | The known issues, with reason and test |
| Three definitions of the same terms | The index |

Two reasons now stand only here or in a tester's report. Without `list_url_encode`, a key with a control character delays each listing of rclone 1.60 by about 40 s. And s5cmd's
`--exit-on-error` does not keep `sync --delete` from emptying its target.

| Pages | Words before | After |
|---|---|---|
| Guides and procedures | 15,478 | 12,680 |
| Reference: settings, metrics, limits and S3 operations | 4,965 | 4,050 |
| Promises and known issues | 3,433 | 3,130 |
| Design, with the architecture | 11,067 | 9,020 |
| Testing and benchmarking | 1,742 | 1,340 |
| Measurements | 4,665 | 4,560 |
| All of `docs/` | 41,350 | About 34,800 |

These are counts of `wc -w`, taken before the release's last measurements were added. 2,300 of the words are in code blocks, and 3,200 are table bars and list markers, so the prose has about 29,300.

**The aim of 22,000 words is missed again.** The guides, the reference and the promises alone have 19,900, and this pass found nothing more in them that also stands elsewhere. The aim would leave
2,100 words for design, formats, testing and all measurements, which have 14,900. So it takes either a manual without design and measurement pages, or fewer features. 0.4.0 had 33,064 words without
spares, drains, replication, events, quotas and expiring keys.

### What was checked

- Every metric name, in both directions, and every identifier and path in backticks, by script. All exist, and no metric lacks a row.
- Defaults and limits against their constants.
- On local clusters: the quick start, events, replication to a second cluster, quotas, spares, a drain, the pipeline's and the audit's commands, and 40 rights and error codes. The 30 tests
  that run the printed procedures pass.
- Against 0.4.0: commands, options, settings, metrics, alerts, and the JSON fields of nine reports on a healthy cluster. Only `confirm-records` is gone, and four defaults have changed.
- Each limit that the promises have gained since 0.4.0 belongs to a planned redesign: the reset, the order of requests, counted time and the creation of buckets. P2 now admits that an
  overlapping attempt can get a retryable error, which was a known issue before.

Behaviour under faults was again only compared with the module documentation and the tests' names.

| The manual said | In fact |
|---|---|
| Every test in the known issues is expected to fail | Four were ordinary tests that pass |
| `needs attention` is added to the first line of status | It replaces `healthy` there |
| A rebuild takes 32 hours, 2.5 days beside ingest, and 10 days at saturation | The release's 180, 74 and 29 MB/s give 31 hours, 3 days and 8 days |
| Five changes of 0.5.0 need no upgrade step | A script or procedure can depend on each: `confirm-clock` after an outage, 503 for a new bucket, a single format, 500 for a repeated request, and the new reset |
