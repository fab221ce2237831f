# UploadPart was acknowledged in a deleted bucket

**Found by** the core tester and the history tester, both models.

**How it showed.** After DeleteBucket's node was killed, or after a Create had raced with it, parts got 200 while HeadBucket
and ListParts answered `NoSuchBucket`.

**Cause.** DeleteBucket aborts open uploads only as far as it gets, and UploadPart read only the key's record.

**Fix.** Before and after its body, a part makes the check of ListParts: the bucket must exist, in the upload's generation.

**Cost.** Two reads of the bucket's copy on the upload's own set per part, each beside a read of the key's record.

**Test.** `upload_that_the_deletion_of_its_bucket_did_not_abort_takes_no_part`.
