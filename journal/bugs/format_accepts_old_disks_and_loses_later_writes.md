# Disks of an earlier format destroyed later writes

**Found by:** the recovery tester, a model.

**Symptom:** 9 disks were replaced, and `cluster format` succeeded while the other 3 were offline. When those returned, their
records replaced 10 of 10 acknowledged writes, whose shards were then deleted.

**Cause:** Every format used the first generation, so nothing told the two histories apart.

**Fix:** A format of a blank cluster takes a generation from the median of 9 clocks, to the millisecond, and an expansion gives its
sets the highest one. The retirements record whether the format has finished, so a repeated or concurrent one continues it. After a
finished format, a set with fewer than 4 formatted disks beside formatted ones needs a reset.

One lower bound for all sets would have been smaller. But an old disk could then have retired a set that was added after a total loss.

**Cost:** Every key of a new cluster has the change log of a successor, about 50 bytes, and a key that is deleted without
versioning keeps an index row. A listing of versions reads the record of each key with noncurrent ones. Nodes of different releases
cannot be formatted together. The clock now also orders a format before the reset that follows the loss of every disk.

**Test:** `disks_that_were_offline_during_a_format_undo_no_later_write` in `crates/barrow/tests/cluster/second_format.rs`.
