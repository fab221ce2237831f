# The SDKs for Rust and C++ give up in a full queue (partly fixed)

- **Found by** a tester of 0.2.0, a model.
- **Symptom.** With no free permit, the SDK for Rust failed its upload after 18 s, and that for C++, in pyarrow, after 95 s. boto3 lasts 150 s.
- **Cause.** Both abandon a body that is not read, and have 3 attempts.

These are the seconds until each failed against a mock server that admits no part, in one run each:

| The server | Rust | C++ |
|---|---|---|
| Refuses after 5 s, or 2 s for C++ | 16 | 8 |
| Also sends `x-amz-retry-after: 45000` | 27 | 8 |
| Is silent | 19 | 88 |
| Sends `102 Processing` every second | 20 | 89 |
| Reads 10 KiB per second | 19 | 152 |
| Refuses, and extends that response with whitespace for 45 s | 152 | 142 |

- **Fix.** The `SlowDown` of a retry by the SDK for Rust is extended to the queue timeout, and its copies get the usual timeout. The real SDK now
  finishes an upload after 45 s without a permit.
- **Cost.** The request is not in the queue meanwhile, so that upload took 61 s. For that reason first attempts are not extended.
- **What remains.** Rust fails after about 60 s, and C++ as before. Extended refusals would cut the time that C++ spends in the queue from 90 s to 6 s.
  Slow reads need a buffer for bodies without a permit, which was not built.
- **Test.** `refused_retry_or_copy_of_the_rust_sdk_lasts_for_the_queue_timeout`. `sdk_for_rust_waits_as_long_as_boto3` passes since a first refusal [keeps its turn](../short-timeouts.md).
