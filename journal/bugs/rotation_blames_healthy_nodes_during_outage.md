# `rotate-secret` blamed healthy nodes while a set was silent

- **Script.** None.
- **Found by** the tester of this release's fixes, a model. No release has it.
- **Symptom.** With 5 of 12 nodes paused, `rotate-secret --finish --skip-unreachable` reported "no reply within 5s" for the 7 healthy ones. 0.5.0 fails too, but names the set.
- **Cause.** [An earlier fix](slow_node_accepts_revoked_admin_key.md) made the call for a node's digests wait up to 10 s for the revocations, but its callers wait 5 s.
- **Fix.** That call is a probe again. A longer timeout would have delayed the command for every paused node.
- **Cost.** As in 0.5.0, a node with an old file and slow peers can show the digest to a revoked admin key. That only lets it test guesses of the secret.
- **Test.** None. The command was run once with and without the fix.
