# Versions and settings were wrong after a salvage had closed a gap

**Found by:** the simulation (seeds 44, 234, 784 and 1060 on 2f801db), and a developer, a model.

A reset with too few survivors [enables versioning](reset_disables_versioning.md), and salvage turns it off again.

| Symptom | Cause | Fix |
|---|---|---|
| A plain DELETE permanently removed a version or delete marker that had an id | Without versioning, only a key with noncurrent versions got a marker | So does a key whose current version has an id, or is a marker |
| A later salvage restored a replaced object under a new id | The key had last seen versioning enabled, and salvage believed that | The later of the key's and the bucket's states decides |
| Versioning stayed enabled, rules stayed disabled, or an outdated setting stayed | Salvage derived the inherited settings from the survivors of one set, although the reset had read all | It reads those of all sets. A bucket that no request has changed needs no survivor, because its record still has the earlier generation |

**Alternatives, not built:** Refusing every change while a gap is open needs no merge, but the operator could not upload lost masters
before giving up the old records. Ending with suspended versioning would give every plain bucket delete markers for good.

**Tests:** `keys_with_versions_from_a_gap_behave_as_if_versioning_were_suspended` and
`salvage_restores_the_settings_that_came_from_a_survivor_of_another_set` in `crates/barrow/tests/cluster/outdated_survivors.rs`.
The simulation again requires the exact list of versions.
