# A disconnected Complete is dropped although it would undo no write

- **Found by** the fix tester, a model.
- **Symptom.** The key kept its previous body if that was signed in the same second or by a clock that was ahead, or if its tags changed meanwhile. Nothing was acknowledged, and the upload stayed open.
- **Cause.** The [rule for abandoned requests](abandoned_copy_undoes_later_write.md) compares seconds of signing.
- **Fix.** None yet. The rule stays, because without it an acknowledged write is lost. An untried fix compares the key's current version with that at the request's arrival.
- **Tests.** `abandoned_complete_replaces_an_earlier_write_whose_clock_was_ahead` is expected to fail.
