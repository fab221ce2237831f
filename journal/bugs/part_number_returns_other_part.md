# A GET with a listed part number returned another part

- **Found by** the clients tester, a model.
- **Symptom.** After an upload of parts 1, 3, 4 and 5, GetObjectAttributes listed those numbers, but `partNumber=3` returned part 4.
- **Cause.** A GET counts the object's parts, as parallel downloads need, while the list had the upload's numbers.
- **Fix.** The list counts the parts too.
- **Tests.** `test_listed_part_numbers_select_their_parts_although_the_upload_skipped_numbers` in `tests/clients/test_api.py`.
