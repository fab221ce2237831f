# The documents contradicted each other and the product

- **Found by** the clients tester and the author of the list of promises, both models.
- **Symptom.** The manual named an s3cmd option that does not exist, and too few rights for `s3cmd sync`. 16 pairs of statements conflicted, the README had outdated figures, and the changelog omitted five breaks of 0.2.0.
- **Cause.** Summaries were not updated with the pages that they summarize.
- **Fix.** Where the product was wrong, as in the order of part attempts, it changed. The other statements were corrected.
- **Test.** None. Only shell blocks are run by tests.
