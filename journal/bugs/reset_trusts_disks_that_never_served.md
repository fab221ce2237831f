# A reset trusted the records of disks that had never served

**Found by:** the simulation, and the operator tester, a model, by reading.

**Symptom:** After an interrupted reset without survivors, salvage could not close the [gap](../../CHANGELOG.md#050).
If that reset had formatted 4 disks, or if an added set had not joined yet, no gap opened at all.

**Cause:** Both kinds of empty disk counted as having every acknowledged record. In seed 301288 on 2ec53856, competing resets
left 2 disks with an abandoned generation. The gap began at that generation, so it excluded the disks that had the records.

**Fix:** Only a generation that has served, or an active set, counts.

**Tests:** `drives_of_an_interrupted_reset_are_no_survivors`, `salvage_closes_the_gap_after_an_interrupted_reset` and
`set_that_has_not_joined_confirms_no_record` in `testing/simulation/src/scheduled/resets.rs`.
