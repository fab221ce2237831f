# A disk counted as a holder of inline objects that it lacked

- **Found by** the fourth operator tester, a model, also as `can_stop_counts_disk_without_inline_object`.
- **Symptom.** One disk became read-only, a small object was written, and 3 other disks stopped. Status counted 9 holders instead of 8, and `at-risk` was empty.
  Beside a node that could not call its peers, `can-stop` approved a stop that left 8.
- **Cause.** An inline object records no holders, so every live disk counted.
- **Fix.** An unconfirmed disk that has refused a change, or is behind and has other digests than the reporting member, counts as no object's holder, like one that was opened read-only.
  `can-stop` counts no unconfirmed disk, and waits for those that it needs.
- **Cost.** The older objects of such a disk show one holder too few. Exact counts would take a comparison of its registers for each report.
  For the first 30 s of an isolation, status and `at-risk` still count the disk, but status does not exit with 0.
- **Tests.** `read_only_disk_is_no_holder_of_an_inline_object_that_it_missed` and `disk_that_cannot_call_its_peers_is_no_holder_of_an_inline_object` in the simulation.
