# A repeated Complete got `NoSuchUpload` while its version existed

- **Found by** the operator tester, a model. It was a documented limit.
- **Symptom.** After 256 later completions of a versioned key, the retry of a Complete got 404.
- **Cause.** Beyond its log of completions, Complete compared the part list only with the current object.
- **Fix.** It compares it with the version that the upload has published, current or not. Nothing remains to compare with once that is deleted.
- **Cost.** A Complete of an unknown upload reads one more register.
- **Test.** `repeated_complete_finds_a_version_whose_completion_is_forgotten` in `completion.rs`.
