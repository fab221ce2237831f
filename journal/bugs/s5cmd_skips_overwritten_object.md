# s5cmd and mc skipped an object that was written twice in a second

- **Found by** the clients tester, a model.
- **Symptom.** `s5cmd cp` omitted the object, `s5cmd sync --delete` deleted its backup, and `mc legalhold` left it unlocked. All exited with 0.
- **Cause.** A replacement was dated in the second after its predecessor, up to 5 s in the future. Both tools drop objects that are dated after
  the start of their listing.
- **Fix.** `compute_date` takes the next second only once that has begun, and otherwise the next millisecond. Listings and CopyObject show the stored
  date with milliseconds, so that sync tools still see each replacement as newer. Clamping the date in listings would not work: the clamped date
  is also after the start of the listing.
- **Cost.** No format changes. AWS CLI and rclone [need whole seconds](listing_milliseconds_make_rclone_rewrite.md).
  Nodes of 0.3.0 assign future dates until they are upgraded.
- **Tests.** `rapid_replacements_have_rising_dates_that_are_never_in_the_future` in `s3_api/dates.rs`, and the mutation `replacement_is_dated_in_future`.
