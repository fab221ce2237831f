# A part whose blocks had been misread stayed lost

- **Found by** a developer, a model, from a lead of the third history tester, a model.
- **The lead.** Backfill might call a part lost after I/O errors. It does not, since those [prove nothing](transient_read_errors_make_part_invalid.md).
- **Symptom.** 5 blocks of one stripe of an open upload failed their checksums, and later read correctly. Status stayed `at_risk`.
- **Cause.** The coordinator remembered the loss, and never tried that part again.
- **Fix.** It tries once a minute, as for any failed rebuild. Those failures do not count against its worker.
- **Test.** `part_with_five_bad_blocks_in_one_stripe_is_lost` in `open_uploads.rs`.
