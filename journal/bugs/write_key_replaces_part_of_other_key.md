# A key with only `write` replaced a part of another key's upload

**Found by** the versions tester, a model.

**How it showed.** The key got 200 for UploadPart. The owner resumed from ListParts, and published the foreign bytes.
The operator tester showed that it could also abort the upload (`write_key_aborts_upload_of_other_key`).

**Cause.** Only Complete compared the access key with the upload's creator.

**Fix.** UploadPart and UploadPartCopy make the same check before they read the body. Abort deletes parts, so it does too,
unless the key has `overwrite` or `delete`. Uploads of 0.1.0 have no recorded creator, and stay open to every writer.

**Cost.** A job that aborts the uploads of other keys needs one of those rights. No further read.

**Test.** `key_without_the_overwrite_right_changes_only_its_own_uploads`.
