# The restore of a version restored nothing, or dropped its headers

- **Scripts.** `version_at_restores_nothing`, `version_at_drops_headers_of_large_master`
- **Found by** the tester of the operator's tools, a model.
- **Cause.** The manual used rclone's `version_at`. rclone skips a file of equal size and time, selects the latest date instead of one version, and drops the headers in a multipart copy.
  After wrong clocks, the latest date is not the right version: a replacement cannot be both after a predecessor in the future and not in the future.
- **Fix.** The manual has a shell function on the AWS CLI. It finds exactly one version, and copies it in parts with its headers, metadata and tags. versioning.md states the exception for dates.
- **Rejected.** `--ignore-times` and a copy through the workstation, which still drops tags and follows dates. `aws s3 cp` takes no version id, and `copy-object` ends at 5 GiB.
- **What remains.** Metadata that is not ASCII is stored in the encoding in which the CLI has received it.
- **Test.** `test_deleted_and_overwritten_masters_are_restored`, whose rclone commands went with the procedure. It has gained an equal size, headers, tags, an empty object and several parts.
