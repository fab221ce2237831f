# `delete-lost` destroyed an object whose eighth shard was on a draining disk that was only down

- **Found by** a tester, a model, with `delete_lost_deletes_object_on_draining_disk`.
- **Symptom.** The node of a disk that was being drained had an outage, and the spare took over. The object was listed as lost and deleted.
- **Cause.** The takeover inherits the cause `Drain`. That cause, or a drained node, was taken to mean that an operator had given the disk up.
- **Fix.** Only `drain` of a disk that is silent at that time gives it up, which the cause `Abandonment` records.
- **Cost.** A new cause in labels and messages, from cluster version 6. A dead disk that 0.5.0 has drained counts as silent until the command is
  repeated.
- **Tests.** `disk_that_fails_during_its_drain_is_not_given_up_and_not_removed` in `scheduled/former_disks.rs`.
