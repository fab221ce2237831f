# A long audit line escapes the documented query

- **Found by** the client tester, a model.
- **Symptom.** A request with 8 KiB of control characters released a legal hold, and `journalctl | jq` did not show it.
- **Cause.** Each of 10 fields could have 4 KiB before escaping, which multiplies that by 6. The journal splits a line at 48 KiB.
- **Fix.** Only the document has 4 KiB. Keys and prefixes have 1,088 bytes and other names 128, so the escaped fields of a client total under 47 KiB.
- **Tests.** `line_of_control_characters_fits_one_journal_record`. It failed before the fix, and the tester's script now passes.
