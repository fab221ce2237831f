# The loss of one set removed a bucket with object lock

**Found by:** the operator tester, a model.

**Symptom:** CreateBucket got 200 while the other set had 8 disks. After the loss and reset of the home, the bucket was absent
until a salvage.

**Cause:** CreateBucket ignored that its copy to the other sets had failed.

**Fix:** With object lock it needs every set, like a change of settings.

A plain CreateBucket still needs only the home, so that it works while another set is down. Such a bucket can be absent until a
salvage, but only if all its objects were on lost sets too: a write stores the bucket on its own set.

**Why that has no fix:** CreateBucket is promised to succeed with only the home. Its messages then reach no other disk, so after the
loss of the home the cluster has the same files as if the request had never been sent. A program that shows the bucket in
the first history therefore invents it in the second. The only other choice is to refuse the request, which breaks
[that promise](../../docs/design/cluster-records.md#the-sets-that-a-request-needs) in every outage. The bucket is lost like any object of that set.

**Cost:** CreateBucket with object lock gets 503 while any set refuses writes.

**Test:** `acknowledged_bucket_with_object_lock_outlives_its_home` in `crates/barrow/tests/cluster/lost_sets.rs`.
