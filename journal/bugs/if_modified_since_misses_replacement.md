# `If-Modified-Since` and `If-Range` missed a replacement

- **Found by** the versions tester, a model.
- **Symptom.** On a busy key, or with one clock 1 s ahead, a replaced object got 304, and a resumed download mixed two objects.
- **Cause.** Correctness rested on showing a second only after it could no longer be assigned. A swap assigns its date before it commits, and the reader
  used another clock, so two objects could show the same second.
- **Fix.** The key's record keeps the latest date of all versions that have stopped being current, in the field that held the date of a deleted one.
  A client's date that is not after it validates nothing. No clock takes part in that decision.
- **Cost.** An object that shares its second with a predecessor, or that a deletion has made current again, is sent in full to a client that revalidates by its date.
  Without a range, `If-Unmodified-Since` follows RFC 9110 and misses a replacement within the same second. Both objects show the same date, so refusing it would
  refuse the current object's own date permanently. With a range it gets 412. Until an upgrade from 0.2.0 has finished, records lack the field.
- **Test.** `date_of_a_replaced_object_validates_nothing` in `s3_api/dates.rs`.
