# A revoked key could commit a change just as a quorum returned

- **Found by** the tester of the fixes of admission and access, a model, by reading. A scheduled simulation then deleted an object with such a key.
- **Cause.** A change read the revocations first, but ignored a failure of that read, because it would then fail too. It does not if the quorum returns between the two.
- **Fix.** The change fails with the error of the read.
- **What remains, as security.md says.** A change that has begun before the revocation may still be committed.
- **Test.** `node_that_cannot_read_the_revocations_begins_no_change`.
