# A set needed a reset if a takeover's target restarted while it caught up

- **Found by** the developer of [blank targets](../blank-targets.md), by reading.
- **Symptom.** With 4 other disks lost, the target had 7 peers and refused to use its source.
- **Cause.** Its peers knew a start that its blank database had forgotten, so it passed for a disk that had served. Only the target of a drain had a
  marker that disproves this.
- **Fix.** Every target writes that marker before its first start.
- **Test.** `set_recovers_from_four_losses_after_the_restart_of_the_blank_target_of_a_takeover`.
