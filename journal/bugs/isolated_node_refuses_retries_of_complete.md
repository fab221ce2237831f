# A partition of 22 s at Complete failed the uploads of mc and the CRT client

**Found by:** the clients tester, a model.

**Symptom:** The isolated node refused every retry at once, so both clients used all their attempts within 17 s.

**Cause:** Except for parts, a retry was recognized only by `amz-sdk-request`. mc omits that header, and the CRT client always sends `attempt=1`.

**Fix:** While it is isolated, a node remembers the address, method, URL and range of the last 16,384 requests that have ended. An equal request
without a reliable attempt number is a retry, whatever its operation.

**Cost:** A new call of such a client that equals a refused one waits too.

**Test:** `isolated_node_holds_the_retries_of_clients_without_attempt_numbers` in `crates/barrow/tests/cluster/isolation.rs`.
