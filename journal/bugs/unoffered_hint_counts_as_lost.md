# A hint that was not offered yet did not keep an object from counting as lost

- **Found by** the developer of the search for old disks, by reading.
- **Symptom.** With 7 holders and undelivered hints, the simulation's `delete-lost` deleted an object that became readable a moment later.
- **Cause.** The search asked only the members, which know nothing of a suspended queue or of an offer that was lost.
- **Fix.** It also asks every gateway, with `ListHintedMembers`. A silent gateway does not count, because its memory is no durable copy and one dead
  node would block every verdict.
- **Cost.** One call to each node for an object or part that lacks holders.
- **Test.** `nothing_is_lost_while_hints_can_restore_it` in the simulation's `former_disks.rs`.
