# Equal errors cancelled in a fingerprint, so scrub never found those wrong shards

**Found by** the simulation, in seed 2001442 of ea86777, and diagnosed by a model.

**Symptom.** Two parts had the same error in their shards on one disk, at offsets 1,406 and 4,126. No scrub pass reported them.

**Cause.** One fixed linear step combined both the words of a shard and the shards of an object. Each error passed through 87 steps, so they
cancelled. The step also had a period of 408, so equal errors 3,264 bytes apart cancelled within a shard.

**Fix.** A fingerprint is now a polynomial hash over GF(2^64), whose key is derived from the attempt's random id. A shard has under
2^27 words, so any errors cancel for under 2^-37 of the keys. No pattern is worse than that.

A new key for every pass was rejected. The members scrub at different times, and would rarely hold fingerprints of the same key.
GHASH libraries do not fit either, because their field's bytes are not elements of the erasure code's field.

**Cost.** Eight table lookups per word that scrub reads. The files and the call have new names from cluster version 4. The first
comparison after the upgrade needs a pass of 9 disks.

**Tests.** `equal_errors_cancel_at_no_two_offsets_of_one_part_or_of_several` and `x_generates_every_nonzero_element`.
