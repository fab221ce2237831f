# Milliseconds in listings made rclone rewrite an unchanged master

- **Found by** the tester of the fixes, a model.
- **Symptom.** rclone copied an object onto itself to correct its date, or failed without `overwrite`. `aws s3 sync --exact-timestamps` downloaded everything on each run.
- **Cause.** Both give files the whole seconds of an object's date, and compare those with the listing.
- **Fix.** ListObjects shows these two clients whole seconds. Others keep the milliseconds, with which s5cmd and mc notice every replacement.
- **Cost.** As on S3, these two can miss a replacement of equal size within one second.
- **Test.** `listing_has_whole_seconds_for_clients_that_truncate_the_times_of_files` in `s3_api/dates.rs`.
