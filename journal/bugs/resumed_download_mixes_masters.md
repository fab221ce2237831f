# rclone and s3cmd mix two masters in one file (open)

- **Script.** `resumed_download_mixes_masters`
- **Found by** the tester of the clients, a model.
- **Symptom.** A master was replaced during a download, whose node was then killed. The file had 12 MB of the old master and 55 MB of the new, and the client exited with 0.
- **Cause.** Both resume with `Range` and no condition, ignore the new ETag, and cannot check the ETag of a multipart object.
- **Why Barrow cannot fix it.** That request equals a first read of a range of the new master, which must succeed. It reaches another node, and the node that knew of the download is dead. The manual now names the case.
- **Test.** `test_rclone_resumes_no_download_of_a_replaced_master` is expected to fail.
