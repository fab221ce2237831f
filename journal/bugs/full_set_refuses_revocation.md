# A full set refuses `revoke-key`

- **Found by** the client tester, a model.
- **Symptom.** On a set below a quarter of its reserve, the first revocation failed, and the key went on deleting masters.
- **Cause.** Its register was new, and the registers of noncurrent versions had used the space for new ones.
- **Fix.** A full disk accepts the registers of revocations and of the counted time, like that of expiries. A set has one of each.
- **Tests.** `set_without_a_reserve_revokes_a_key`. It failed before the fix, and the tester's script now passes.
  Its set-up must delete no file: with that space it passed without the fix. A unit test in `demand.rs` checks the rule.
