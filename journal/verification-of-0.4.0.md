# Verification of the fixes in 0.4.0

`testers/` has the reports of the testers, all models, their scripts, and the reviews of changed tests.

## Cost on the degraded peak

Three alternating runs of the [rig](../docs/performance/degraded-peak.md) on an idle machine with 32 cores. No master failed.

| | 9a80edb | 254b8c9 |
|---|---|---|
| Goodput, MB/s | 378, 376, 379 | 378, 378, 379 |
| Reads, MB/s | 461, 455, 450 | 473, 466, 466 |
| Part p99, s | 21.0, 20.2, 22.8 | 24.1, 24.1, 25.3 |
| Complete p99, s | 1.3, 1.3, 1.2 | 1.3, 1.3, 1.0 |
| Ingest, CPU s/GB | 11.1, 10.3, 9.5 | 12.0, 12.6, 11.2 |
| fsyncs, thousands | 57 | 81 |

Each part now has a marker. With modelled fsyncs of 30 ms on a busy machine, that cost 10 to 18% of ingest.

## Scripts of the earlier testers

On a927972, 97 of 100 pass. `queued_put_is_dated_after_file_change` ended with an error on a busy machine, for an unknown reason, and passed when repeated.
One shows the defect of s5cmd. The third waits for cluster version 3 in its set-up, and passed
once adapted to 4. The load script `boto3_retry_quota` and sweep seed 5095 still fail, and `repair_at_peak` needs 433 s instead of 120 s.

## Simulation

| Commit | Fresh seeds | Failed | Diagnosis |
|---|---|---|---|
| e76d598 | 4,000 | 101349 | The reset of a full set omitted keys, as documented. The check now permits that |
| | | 103578 | Salvage trusted a key's outdated versioning state. Fixed in b7521ec |
| 7ed1197 | An unfinished batch | 202231 | As 101349 |
| 2ec5385 | 3,000 | 301288 | A gap began at an abandoned generation. Fixed in 83fd62f |
| 5de8981 | 3,000 | 402143 | The check expected a cluster version from a blank disk |
| 748627b | 3,000 | 500581 | The reset [skipped its only survivor](bugs/reset_skips_survivor_with_io_error.md) after a transient I/O error. Fixed |
| 748627b | 4,000 | 601821 | A reset [used one node's clock](bugs/reset_uses_one_clock.md). Fixed |
| 4ec0ad1 | 3,000 | None | |
| Uncommitted work on 477330d | 180 | 771059 | A gap began at an abandoned generation, and stayed open after the salvage. The cause is unknown; [another cause](bugs/gap_begins_at_abandoned_successor.md) is fixed for 4 or more survivors |
| a927972 | 3,000 | 620344, 621675 | An upgrade [raised the counted time](bugs/upgrade_under_wrong_clocks_raises_counted_time.md). Undone in 391c393 |
| | | 620395 | A power failure [separates a survivor's database from its label](bugs/interrupted_retirement_hides_database.md). Fixed |
| | | 620529, 621087, 621320, 621377 | A full set [refuses a rule's delete marker](bugs/full_set_never_expires_versions.md). Undone for rules |
| | | 622092, 622094, 622327 | The same message as 620529; their logs were not read |
| defff8e | 6,000 | 804668 | As 620395. Fixed |
| defff8e with the fix of 620395 | 200 | 910153 | A disk's [first label had an outdated version](bugs/first_label_has_outdated_version.md). Fixed |
| 278779a | 3,000 | 812357 | A later marker [blocks a salvage](bugs/later_marker_blocks_salvage_of_version.md). Open |

## Reviews of changed tests

The [third review](testers/changed-tests-review-3.md) covers the changes up to bd0fb9e. As it asks, the simulation no longer permits dates that are 5 s ahead
for writes that begin after an upgrade, except for what remains of a predecessor's lead.
The [fourth review](testers/changed-tests-review-4.md) covers those up to f3c139f.

## The last runs

10,000 seeds from 820000 were started on 178b430, and stopped unfinished. Five exceeded the limit of 180 s on an overloaded machine, and were not diagnosed:
821299, 821354, 821367, 821373 and 821406.

On that commit the demo, the rolling upgrades under load from 0.2.0 and 0.3.0, and the data of 0.1.0 pass. So do 97 of the 100 scripts. Two fail as before, and
`salvage_omits_versions_between_deletions` ended with an `IndexError` on the overloaded machine. Four [recorded histories](testers/fixes15.md) have no violation.
`complete_keeps_its_permit_after_its_client_has_left` timed out in that CI run, for an unknown reason.
