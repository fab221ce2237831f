# Verification of the fixes in 0.4.0

`testers/` has the reports of the testers, all models, and their scripts.

## Cost on the degraded peak

Three alternating runs of the [rig](../docs/performance/degraded-peak.md) on an idle machine with 32 cores. No master failed.
79880a4 lacks the later changes of admission, register queues, hedged reads and retried parts, whose cost is unmeasured.

| | 9a80edb | 79880a4 |
|---|---|---|
| Goodput, MB/s | 375, 378, 377 | 380, 381, 379 |
| Reads, MB/s | 463, 456, 459 | 466, 462, 456 |
| Ingest, CPU s/GB | 10.9, 9.9, 9.7 | 12.0, 11.2, 11.3 |
| fsyncs, thousands | 57 | 80 |

Each part now has a marker. With modelled fsyncs of 30 ms on a busy machine, that cost 10 to 18% of ingest.

## Scripts of the earlier testers

On 2f801db, 98 of 100 pass. One shows the defect of s5cmd. The other waits for cluster version 3 in its set-up, and passed
once adapted to 4. The load scripts `boto3_retry_quota` and `repair_at_peak`, and sweep seed 5095, still fail.

## Simulation

On 2f801db, 6 of seeds 0 to 1099 fail, all after a reset has enabled versioning in a bucket without it.

| Seeds | Diagnosis, from the log and by reading |
|---|---|
| 44, 156, 733 | Salvage left versioning enabled; see `bugs/reset_disables_versioning.md` |
| 234, and by its message 784 | Salvage kept a replaced `null` version under its own id. The check now permits one such version for each replacement. Nobody has reviewed that change |
| 1060 | **Open.** Salvage returns the bucket to "never versioned" although a key has gained a version, and the listing of versions omits it. The reads were right |

Seed 864 on b82f1b6, where a late shard degrades the status, is undiagnosed. No batch of 3,000 fresh seeds has finished.
