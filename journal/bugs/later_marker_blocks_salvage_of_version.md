# A later delete marker with a lower sequence blocks the salvage of a version

- **Found by** simulation seed 812357 on 278779a.
- **Symptom.** Salvage listed a version as `uncertain`, and did not restore it. The simulated operator then erased the old data.
- **Cause.** Every set was reset. A later delete marker got a lower sequence than the lost version, so restoring that would have undone the deletion. Why the sequence was lower was not examined.
- **Fix.** Not attempted.
- **Test.** Only that seed.
