# The SDK for Java did not retry a call whose node died after the early 200

- **Script.** `java_sdk_does_not_retry_after_early_200`
- **Found by** the tester of the clients, a model.
- **Cause.** The SDK takes a truncated body for a parse error, which it does not retry.
- **Options,** each tried once on a mock server that closes the connection, with SDKs 2.57.12 and 1.12.705:

  | Response | Apache, synchronous CRT | Netty | Asynchronous CRT | Version 1 |
  |---|---|---|---|---|
  | Chunked early 200 | Fails | Fails, unless the connection is reset | Retries | Retries |
  | `100 Continue`, as the tester proposed | Retries | **Fails even without a fault** | Retries | Retries |
  | Early 200 with `Content-Length` | Fails | Retries | Retries | Not tried |

- **Fix.** The synchronous clients and version 1 get `100 Continue` every 20 s, and then the real status. The others get an early 200 whose document is padded to a stated length, and never `100 Continue`.
- **What remains.** nginx mishandles an interim response, so a request that has passed an HTTP proxy still gets the early 200. The generated HAProxy forwards TCP, and is not affected.
- **Cost.** 64 KiB of spaces after an early 200 for the SDK for Java, and 8 MiB for a DeleteObjects.
- **Tests.** `early_200_is_sent_only_where_a_later_failure_is_noticed`, `synchronous_java_client_gets_an_early_200_only_behind_a_proxy`.
