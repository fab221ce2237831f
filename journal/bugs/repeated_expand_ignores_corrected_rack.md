# A repeated `expand` ignored a corrected `--rack`

- **Found by** a tester, a model. Script: `repeated_expand_ignores_corrected_rack`.
- **Symptom.** The command exited with 0, and the node joined the first rack for good.
- **Cause.** A repetition was recognized by names and disk counts alone.
- **Fix.** Another rack is refused, with the advice to edit the file. The command cannot correct it, because the node may have stored the first one.
- **Test.** `repetition_with_another_rack_is_refused`.
