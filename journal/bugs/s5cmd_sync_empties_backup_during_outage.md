# `s5cmd sync --delete` empties its target during an outage (open)

- **Found by** the clients tester, a model.
- **Symptom.** While a set is down, s5cmd prints the listing's 503, deletes every file of its target and exits with 0. With `--exit-on-error` it exits with 1, but still deletes them.
- **Cause.** In s5cmd's `command/sync.go`, `shouldStopSync` stops by default only for `AccessDenied` and `NoSuchBucket`. Any other error ends the listing, which then counts as complete.
- **Why Barrow cannot fix it.** Both codes would be wrong answers, and other clients treat them as final. A broken connection is another error. A listing that never ends would break the bound on waiting.
- **Test.** `tests/clients/test_known_issues.py` is expected to fail.
