# Salvage omitted versions between more than 256 deleted ones

**Found by:** the known-issues tester, a model.

**Symptom:** After a reset, a client deleted every second of 600 versions. Salvage omitted 44 others, and exited with 0.

**Cause:** The full log merged its entries into ranges, and all versions in a range counted as deleted.

**Fix:** Entries are never merged. From cluster version 4, a long log moves to pages in further registers on the key's home, and a
reset copies those. Of a range that 0.3.0 has merged, only the two ends count.

**Cost:** A new record type. A version inside such a range returns even if it was deleted.

**Test:** `hundreds_of_deletions_supersede_exactly_their_versions_across_two_resets` in
`crates/barrow/tests/cluster/salvage_changes.rs`.
