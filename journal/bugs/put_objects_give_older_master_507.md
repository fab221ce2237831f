# Newer PutObjects gave the oldest master 507

**Found** by the tester of the write path, a model. Its script is `put_objects_give_older_master_507.py`.

**Symptom.** On a nearly full set, three PutObjects started of which two fitted. Parts of an older, small master got 507, and were accepted later.

**Cause.** Only parts checked the space against the announced shards. So the PutObjects together filled the disks, until one of them failed.

**Fix.** A PutObject makes the same check. It begins with its only shard, so it is the newest upload then. It waits while announced shards may need the
space, and gets 507 once its own shard does not fit. The check was also skipped with 1 GiB free, however much was announced, which two PutObjects of 5 GB exceed.

**Cost.** Each new shard sums the disk's announced ones, as its estimate of the delay already does.

**Test.** `put_objects_that_do_not_all_fit_leave_the_space_of_an_older_upload`.
- **Changed test.** `test_failed_requests_are_shown_and_are_not_ingest` relied on refused PutObjects that had filled the disks. They are now refused before they write, and 2 MB disks
  with 1.9 MB free rightly do not count as full. The test stores an object first, and asserts the same.
