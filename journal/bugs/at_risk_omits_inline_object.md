# A read-only disk counted as a holder of inline objects that it lacked

- **Found by** the fourth operator tester, a model.
- **Symptom.** One disk became read-only, a small object was written, and 3 other disks stopped. Status counted 9 holders instead of 8, and `at-risk` was empty.
- **Cause.** An inline object records no holders, so every live disk counted.
- **Fix.** A disk that has refused a change and is unconfirmed counts as no object's holder, like one that was opened read-only.
- **Cost.** Its older objects show one holder too few. Exact counts would take a comparison of its registers for each report.
  A disk that is merely slow still counts while it copies the records, and keeps status from exiting with 0.
- **Test.** `read_only_disk_is_no_holder_of_an_inline_object_that_it_missed` in the simulation's `scheduled/read_only_disks.rs`.
