# Complete published a part that was known to be undecodable

- **Found by** the tenth tester of the fixes, a model.
- **Symptom.** A rebuild had recorded a part with 5 wrong shards as undecodable. ListParts listed it, Complete answered 200, and GET got 500.
- **Cause.** Only status read the record. ListParts and Complete count shard files, and all of those are kept.
- **Fix.** Both read the records of 8 members, and decode each recorded part again, because a record may date from the absence of a disk.
  If that fails although all 12 members answer and every shard was read, ListParts omits the part and Complete answers `InvalidPart`.
  If a shard could not be read, or another attempt with the same content may be intact, both answer a 503 that names the part. Nothing is deleted.
- **Cost.** One more round of calls, answered from memory, per ListParts and per inventory of a Complete. It needs cluster version 4.
  A disk that serves only reads does not return its record.
- **Tests.** `part_that_a_rebuild_cannot_decode_is_refused_until_it_is_sent_again` in `undecodable_parts.rs`. In the simulation,
  `undecodable_part_is_undecided_while_its_spare_shards_are_absent` and `undecodable_retry_proves_no_loss_beside_an_intact_attempt`.
