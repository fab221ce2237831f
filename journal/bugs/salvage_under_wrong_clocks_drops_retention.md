# A salvage under wrong clocks dropped a retention

- **Found by** the fourth operator tester, a model.
- **Symptom.** The survivors of a reset had missed a COMPLIANCE retention. A salvage under clocks that were a year ahead exited with 0 without restoring it.
- **Cause.** Salvage decided by the wall clocks alone whether a retention had ended.
- **Fix.** It uses the earlier of those and the counted time, like a deletion. That also decides whether a locked version outlasts a deletion of itself or its bucket.
- **Cost.** While the counted time lags, salvage can restore a deleted version whose compliance retention has ended within that lag.
- **Test.** `salvage_under_wrong_clocks_restores_a_retention` in `clocks.rs`.
