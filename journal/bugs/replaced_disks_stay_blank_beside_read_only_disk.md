# Four replaced disks stayed blank beside a read-only one

- **Found by** a tester of the fixes, a model.
- **Symptom.** They were never rebuilt, so the set accepted no write.
- **Cause.** A blank disk needed 8 peers that had stored its start number, and only 7 could.
- **Fix.** As for any other start, a peer that has the number in memory counts until the disk votes in changes. By then the other new disks can store it.
- **Test.** `four_blank_disks_catch_up_from_eight_that_include_a_read_only_one`. It fails without the fix.
