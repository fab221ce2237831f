# A crash at the start of a repair left an unsynced file that counted

**Found** by a review, a model's, and then reproduced in the simulation.

**Symptom.** Status was healthy, although a power failure would have removed a repaired manifest.

**Cause.** After a start, a disk fsyncs only the objects in its damage record. That was stored at the end of a batch of checks,
and the repair of the first object could rename a file before then.

**Fix.** Neither the disk nor a peer repairs a damaged object before the record is stored, or the checked flag is cleared. A full
record now stands for every object, and an entry for both registers of a version.

**Cost.** A repair waits for the end of its batch of checks.

**Test.** `scheduled/interrupted_repair.rs`.
