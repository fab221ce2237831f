# DeleteObjects ignored an empty condition, and ordered an empty key

- **Found by** two testers of fixes, both models.
- **Symptom.** An entry with an empty `Size` or `LastModifiedTime` deleted its object. A delayed request with an empty `Key` got 503, and left a refusal in the record that orders the bucket's changes.
- **Cause.** The parser took those empty conditions for absent ones. The first pass of a delayed request had its own, incomplete validation.
- **Fix.** Any such condition gets `NotImplemented`. Both passes share one validation.
- **Tests.** `empty_condition_deletes_nothing` and `empty_key_is_not_ordered_among_the_changes_of_its_bucket`.

The refusal of an empty `Size` or `LastModifiedTime` was undone, with its test. `test_documents_in_every_form` requires that such an element counts as absent.
