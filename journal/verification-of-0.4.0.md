# Verification of the fixes in 0.4.0

`testers/` has the reports of the testers, all models, their scripts, and the reviews of changed tests.

## Cost on the degraded peak

Three alternating runs of the [rig](../docs/performance/degraded-peak.md) on an idle machine with 32 cores. No master failed.

| | 9a80edb | 748627b |
|---|---|---|
| Goodput, MB/s | 376, 379, 376 | 380, 380, 376 |
| Reads, MB/s | 463, 468, 467 | 465, 469, 470 |
| Part p99, s | 23.5, 21.1, 20.6 | 22.5, 24.9, 26.0 |
| Ingest, CPU s/GB | 10.9, 9.2, 9.3 | 11.1, 10.9, 11.1 |
| fsyncs, thousands | 57 | 81 |

Each part now has a marker. With modelled fsyncs of 30 ms on a busy machine, that cost 10 to 18% of ingest.

## Scripts of the earlier testers

On 5de8981, 98 of 100 pass. One shows the defect of s5cmd. The other waits for cluster version 3 in its set-up, and passed
once adapted to 4. The load script `boto3_retry_quota` and sweep seed 5095 still fail, and `repair_at_peak` needs 433 s instead of 120 s.

## Simulation

| Commit | Fresh seeds | Failed | Diagnosis |
|---|---|---|---|
| e76d598 | 4,000 | 101349 | The reset of a full set omitted keys, as documented. The check now permits that |
| | | 103578 | Salvage trusted a key's outdated versioning state. Fixed in b7521ec |
| 7ed1197 | An unfinished batch | 202231 | As 101349 |
| 2ec5385 | 3,000 | 301288 | A gap began at an abandoned generation. Fixed in 83fd62f |
| 5de8981 | 3,000 | 402143 | The check expected a cluster version from a blank disk |
| 748627b | A batch from 500000 | 500581 | The reset [skipped its only survivor](bugs/reset_skips_survivor_with_io_error.md) after a transient I/O error. Fixed |

## Checks that are too weak

The [second review](testers/changed-tests-review-2.md) names three in the simulation that are not corrected: those for omitted keys, for
ListParts beside bad sectors, and for durations. Nobody has reviewed the changes of tests after 5de8981.
