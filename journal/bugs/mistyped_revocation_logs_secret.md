# `revoke-key` with a secret in place of its id logged that secret

- **Script.** `mistyped_revocation_logs_secret`
- **Found by** the tester of studio administration, a model.
- **Symptom.** The command failed, and the valid secret was in the node's log and in the audit log.
- **Cause.** The audit line has the arguments of every admin call, and the error repeated the id. With `--unknown-key`, the secret would have been stored as a revoked id, and the command would have succeeded.
- **Fix.** The arguments and the error of every admin call pass through `redact_secrets`, which knows the keys of the configuration and the prefix of created secrets. `revoke-key` and `create-key` refuse a secret as an id. The node does this, so that it also holds for a workstation that lacks the secret.
- **Cost.** None.
- **Test.** `secret_in_place_of_an_id_is_refused_and_not_logged`.
