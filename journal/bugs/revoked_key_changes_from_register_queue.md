# A revoked key's change was applied from the queue of a busy key

- **Found by** the fifth client tester, a model.
- **Symptom.** A DeleteObject and a Complete succeeded 3 to 13 s after `revoke-key` had returned.
- **Cause.** The last check preceded the wait for the register, which can take 50 s.
- **Fix.** Every change of a key's record checks its request's signer inside the round. While it waits, the node reads the revocations every 250 ms.
  Reopening a failed Complete is exempt.
- **Not covered.** A revocation of the last 250 ms before the round. A read inside each round would lengthen every turn of a busy key.
- **Test.** `changes_that_wait_for_a_busy_key_are_refused_after_the_revocation`.
