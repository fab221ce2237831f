# A comment became the cluster secret

- **Script.** `comment_becomes_cluster_secret`
- **Found by** the tester of the operator's tools, a model.
- **Cause.** Any second paragraph of the file was the next secret. Nodes accepted it from peers, and `rotate-secret` kept it instead of generating one.
- **Fix.** In a file with several lines, a line with a space is an error that names it. Double quotes make it a secret, so that a passphrase can be rotated. `rotate-secret` keeps only a second
  secret of the form that it generates, which covers a comment without spaces.
- **The same kind.** A comment, a title or a placeholder in the secret of an access key, a webhook or a remote, or as the only line of the cluster secret, is a near miss that `cluster check` refuses.
  Quotes and spaces get a warning. Nodes still start, since such a value may be in use.
- **Rejected.** Skipping comments. A cluster of 0.5.0 may use one as its secret or as a part of it, and would lose its peers and its created keys without an error.
- **Cost.** A file with such a line must be corrected before the upgrade.
- **Tests.** `crates/config/tests/files.rs`, and `rotation_fails_no_request_and_ends_the_old_secret`.
