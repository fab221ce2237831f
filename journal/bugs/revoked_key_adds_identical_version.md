# A revoked key added a version after a long comparison

- **Found by** the fourth clients tester, a model.
- **Symptom.** A key without `overwrite` repeated a PutObject on slow disks. It added a locked version 16 s after `revoke-key` had returned.
- **Cause.** The last check of the key followed the body, and both objects were read and compared after it.
- **Fix.** A PutObject checks its key again before each attempt to publish. A tester found that the first fix had omitted inline objects.
- **Cost.** One more shared read of the revocations for each PutObject that takes over 10 ms.
- **Tests.** `put_whose_key_is_revoked_after_its_body_publishes_nothing` in the simulation, and
  `slow_comparison_of_identical_objects_publishes_nothing_after_the_revocation` in `s3_api/revocation.rs`.
