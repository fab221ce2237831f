# A change of tags released a hold that a remote had stored under 0.5.0

- **Found by** the tester of the stamps, a model, before any release. Script: `tag_releases_hold_after_upgrade`.
- **Symptom.** The upgraded source released a hold, and a client of the remote, still on 0.5.0, set its own. After the remote's upgrade, a change of tags released that one.
- **Cause.** Every hold without a stamp has the same stand-in, so the source's old release matched the remote's newer hold.
- **Fix.** A hold without stamps ends only by a release that is still pending.
- **Test.** The script, in `tests/cases`.
