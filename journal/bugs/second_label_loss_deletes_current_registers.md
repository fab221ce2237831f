# A second loss of the label deleted a disk's registers

**Found by:** the operator tester, a model.

**Symptom:** Each disk had once lost its label and recovered. When all lost it together, salvage exited with 0 and restored the
state of the first loss.

**Cause:** A disk without a label keeps only its first orphaned registers, so that a restart before catch-up cannot replace them
with empty ones. Nothing released those names after the catch-up. A disk with only inline objects kept none.

**Fix:** A disk with a label renames its orphans to `*.previous.orphaned`. Registers that have caught up or were formatted are
kept also without shards.

**Test:** `second_loss_of_the_labels_keeps_the_later_registers` in `crates/barrow/tests/cluster/salvage_damage.rs`.
