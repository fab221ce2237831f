# A disconnected Complete is dropped although it would undo no write

- **Found by** the fix tester, a model.
- **Symptom.** The key kept its previous body if that was signed in the same second or by a clock that was ahead, or if its tags changed meanwhile. Nothing was acknowledged, and the upload stayed open.
- **Cause.** The [rule for abandoned requests](abandoned_copy_undoes_later_write.md) compared only seconds of signing.
- **Fix, in part.** The Complete also publishes while the key's last write is known to precede it. Either one of its swaps has found that object
  with only earlier signatures, or a PutObject began it before the upload was created. Later changes of tags or locks then do not matter.
- **What remains.** The previous write has the same or a later signing second. In one history, a client writes the key, sends the Complete and disconnects.
  In another, it sends the Complete, gives up and writes the key, and a proxy then delivers the Complete and closes. The gateway gets the same bytes
  at the same times if all that takes under a second, or if the client's clock is ahead by the proxy's delay. Publishing loses an acknowledged write in the second history.
  A comparison with the version at the request's arrival would publish in both, and so is unsafe.
  A multipart object or a deletion from before the upload's creation is also not recognized, because the record does not order those against it.
- **Tests.** `abandoned_complete_replaces_a_write_that_precedes_its_upload` and `abandoned_completion_passes_only_above_a_preceding_write`.
  `abandoned_complete_replaces_an_earlier_write_whose_clock_was_ahead` is expected to fail.
