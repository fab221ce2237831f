# Status exited with 0 beside a part that was known to be undecodable

- **Found by** the fixes tester, a model.
- **Symptom.** 5 blocks of one stripe were wrong, with valid checksums. GET, `verify` and `scrub --wait` failed, but status was `healthy` and `at-risk` was empty.
- **Cause.** Status counts the shards that no disk has discarded, and no disk was known to be wrong.
- **Fix.** The node that fails to decode a part tells all members, which store it in their `undecodable` file. Status and `at-risk` count no holder for
  an object or open upload that uses a part in any member's file. Each member decodes the part again from time to time, and sends the result to the others.
  Discarding all 12 shards instead would have needed no record, but repair would have failed on them forever, and `can-stop` would have refused every node.
- **Cost.** 12 calls after each diagnosis of a part, and the repeated decoding. A GET without a wrong shard is unchanged. It needs cluster version 4.
- **Tests.** `status_reports_a_part_that_cannot_be_decoded` in `integrity.rs`, and the simulation's `scheduled/undecodable_parts.rs`.
