# Read errors of a few seconds made an intact part invalid

- **Found by** the third history tester, a model. It was a regression of c8f98bb.
- **Symptom.** A part had 9 shards, and reads on 3 of their disks failed for 15 s. ListParts omitted the part, and Complete answered `InvalidPart`.
- **Cause.** 10 failed reads in 2 s counted as proof that a block was lost.
- **Fix.** That rule is gone. No number of I/O errors proves a loss, for a part as for an object, so the answer is 503.
- **Cost.** If lasting bad sectors leave a stripe with under 8 blocks, ListParts answers 503 until the part is sent again or those disks are replaced.
  The error names the parts, so that they can be sent again. The simulation accepts it only for such a stripe, sends those parts again, and checks the listing.
- **Why no listing is safe.** After any time, the same replies can come from an error that ends next and from one that never does. If it ends, an omission is wrong: a client
  that completes from the listing publishes a master without that part. If it does not, showing the part is wrong: the client never sends it again, and Complete never succeeds.
  `upload_can_be_resumed_beside_lasting_bad_sectors` is expected to fail.
- **Test.** `read_errors_on_five_disks_do_not_prove_that_a_part_is_lost` in the simulation's `scheduled/parts.rs`. It replaces a test that required the omission.
