# An identical PutObject got 200 and stored nothing

- **Found by** the recovery tester, a model.
- **Symptom.** An access key without `overwrite` sent a lost object again and got 200. The object stayed unreadable, and `aws s3 mv` deleted the only copy.
- **Cause.** So that a client without invocation ids can retry, a request with the current object's size, MD5 and attributes was answered from that object.
- **Fix.** Such a request now stores and publishes its body like any other. It may replace the current object only after the gateway has read both and
  found their SHA-256 equal, because a client could otherwise replace its object through an MD5 collision. A lost object cannot be compared, so that
  request gets 403. Refusing every repetition would have failed the retries of mc, s5cmd, s3cmd and rclone.
- **Other shortcuts.** A repeated Complete, a repeated copy and a recorded answer each report a publication of the same upload or call, from a record that 9 disks
  have accepted. An unconditional PutObject never compared contents. The shortcut also ignored a client's own `If-None-Match` with an ETag, and no longer does.
- **Cost.** The repeated body is written, and both objects are read once. With versioning, the repetition adds a version. No format changes.
- **Tests.** `s3_api/identical_puts.rs`.
