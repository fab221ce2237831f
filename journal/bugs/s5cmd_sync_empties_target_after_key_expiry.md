# `s5cmd sync --delete` empties its target once its key is refused (partly open)

- **Script.** `s5cmd_sync_empties_target_after_key_expiry`
- **Found by** the tester of the clients, a model.
- **Symptom.** With an expired or revoked key, s5cmd deleted every file of its target and exited with 0.
- **Cause.** s5cmd takes a failed listing for an empty bucket, unless the code is `AccessDenied` or `NoSuchBucket`. Barrow answered `InvalidAccessKeyId`, as Amazon S3 does.
- **Fix.** The profile of the SDK for Go v1 gets `AccessDenied` in place of `InvalidAccessKeyId`, `SignatureDoesNotMatch` and `RequestTimeTooSkewed`. The message and the logs keep the real cause. Other clients keep their codes, by which `barrow admin` tries its next key.
- **What remains.** s5cmd now exits with 1, but `AccessDenied` only cancels a context. If the listing of the target has been sorted by then, the planner still emits `rm`, and the reader, which is blocked on its pipe, still runs it (`command/sync.go` and `command/run.go` of 2.3.0). On a loaded machine over loopback, a target of 5 files was emptied in 7 of 50 runs after an expiry, and in 18 of 50 after a revocation. A target of 1,100 files survived all 100 runs, because its listing takes longer. No run exited with 0. The script therefore passes only in most runs.
- **Why Barrow cannot fix that.** With a region set, the listing is s5cmd's first request, so no answer can come earlier. Over a real network, a small local target wins that race more often. Never answering would break the bound on waiting.
- **A second attempt.** s5cmd 2.3.0 plans its `rm` whenever the source's channel closes, whatever the error. Its reader is already blocked on the pipe, and `rm` gets a context that is not cancelled.
  A mock server that answers after 50 ms tried every other way to end a listing, 20 times each, with a target of 5 files:

  | Answer | Target emptied | Exit status |
  |---|---|---|
  | `AccessDenied`, also with the text `too many open files`, on which s5cmd exits elsewhere | 20 | 1 |
  | `NoSuchBucket` | 18 | Not 0 |
  | `ExpiredToken`, `RequestCanceled`, a redirect, invalid XML, a closed connection | 20 | 0 |
  | A page with an invented key, so that a `cp` would take the reader's last line, and then `AccessDenied` | 20 | 1 |
  | Silence, or empty truncated pages without an end (3 runs of 3 s each) | 0 | It keeps running |

  So only a listing that never ends is safe. s5cmd has no name of its own, so every program on the SDK for Go v1 would hang on a wrong key, and one that reads only the first page would take the
  bucket for empty. Unknown clients could hold connections without a limit. And s5cmd would still delete once that node stops, or while no node is up to answer at all.
- **Tests.** `tests/clients/test_refused_keys.py`. `test_s5cmd_sync_keeps_its_target_after_a_slow_refusal` is expected to fail.
