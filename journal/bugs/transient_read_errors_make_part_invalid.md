# Read errors of a few seconds made an intact part invalid

- **Found by** the third history tester, a model. It was a regression of c8f98bb.
- **Symptom.** A part had 9 shards, and reads on 3 of their disks failed for 15 s. ListParts omitted the part, and Complete answered `InvalidPart`.
- **Cause.** 10 failed reads in 2 s counted as proof that a block was lost.
- **Fix.** That rule is gone. No number of I/O errors proves a loss, for a part as for an object, so the answer is 503.
- **Cost.** If lasting bad sectors leave a stripe with under 8 blocks, ListParts answers 503 until the part is sent again or those disks are replaced.
  The simulation required a listing there, although the same replies can come from an error that ends. It now accepts a 503 in that case.
- **Test.** `read_errors_on_five_disks_do_not_prove_that_a_part_is_lost` in the simulation's `scheduled/parts.rs`. It replaces a test that required the omission.
