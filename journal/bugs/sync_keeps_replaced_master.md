# A sync during a replacement keeps the old master (open)

- **Script.** `sync_keeps_replaced_master`
- **Found by** the tester of the clients, a model.
- **Symptom.** `aws s3 sync` or `s5cmd sync` copied a master while a replacement of equal size was uploading. No later run copied that replacement. rclone did.
- **Cause.** These tools compare only sizes and dates. An object has the date at which its upload began, as on Amazon S3, and that precedes the date of the copy.
- **Why Barrow does not change the date.** The date of the Complete would cause the opposite miss, in the main job: a file that a render changes during its upload would be older than its object, and no sync would upload it again. The two cases need a date before and after the same instant, and a listing does not show whether it is a sync's source or target. The manual now states the real window.
- **Test.** `test_aws_sync_copies_a_replacement_that_began_before_its_last_run` is expected to fail.
