# Test of the order of requests and the client profiles (955c04f3)

All finds are from the unchanged optimized build. The scripts are in `torder/`, and need `cases/safety` on `PYTHONPATH`.

## 1. A client that has closed during a partition counts as connected, and its Complete destroys a later master

- **Severity:** high. An acknowledged object is lost. It is a regression from 0.4.0, and needs only one partition.
- **Promise:** a Complete is concurrent beyond 25 s only "as long as its client is connected" (promises.md). A disconnected Complete publishes only if
  every change of its key was signed earlier (uploads.md). This is the case of K10: a gateway that was cut off has missed the close.
- **Trigger:** a long Complete of a client that gets no early 200 (SDKs for JavaScript, .NET, Ruby and C++, mc, s3cmd, obstore, any unknown one). All packets between
  it and its gateway are dropped from second 1 to 58. It times out and calls `close` at 30 s, and writes a later master through another node.
- **Expected:** the Complete is refused. **Got:** it publishes at 72 to 75 s, and the later master is gone. The same happens if the gateway was also cut off from its set (`--isolate`).
- **Cause:** `crates/s3/src/connection/liveness.rs:4` assumes that a client that has closed answers a keepalive probe with a reset. While its FIN is unacknowledged, its socket is in
  `FIN-WAIT-1` and *acknowledges* the probes. The FIN itself is in exponential backoff, and follows up to 120 s after the partition has ended (here 24 s; the script prints the timer).
  Lines 33 to 36 take that acknowledgement for a waiting client, which resets the age and cancels the interruption (`crates/gateway/src/request_watch.rs:114-116`).
- **Possible fix:** count only an unbroken series of acknowledgements: after one interval without any, a pure keepalive acknowledgement proves nothing. Acknowledged data does, because a closed socket resets it.
- **Script:** `closed_client_counts_as_connected.py`. The results of the repetitions and controls are in the table below.

## 2. A Complete stays concurrent for 20 to 25 s after its client was last seen, at any age

- **Severity:** medium to high. An acknowledged object is lost. It is a regression from 0.4.0, which refuses every overtaken Complete that is older than 25 s.
- **Promise:** the same. The 25 s are safe because they "are less than the timeout of most stock clients", which holds only if they count from the request's arrival.
- **Trigger:** the client's link drops all packets from second 28 of a Complete on. The client times out at 30 s, and writes a later master through another node.
- **Expected:** the Complete, whose probes have been unanswered for 7 s, is refused. **Got:** it publishes at 37 s, and the later master is gone.
- **Cause:** `crates/gateway/src/request_watch.rs:116-119` measures the 25 s from `client_seen_at`. An acknowledgement shows that the client had not timed out by then, but does not restart its timeout,
  at least without an early 200.
- **Possible fix:** beyond the first 25 s, publish over a later signature only after an acknowledgement that follows that change. Any fixed window leaves a shorter form of this loss.
- **Script:** `unreachable_client_complete_undoes_later_master.py`.

## 3. DeleteObjects of keys on a healthy set fails on every retry while an unrelated set is down

- **Severity:** low to medium. The failure is visible, and nothing is lost. It is a regression from 0.4.0.
- **Promise:** a set serves writes while 9 of its disks are reachable, and an interruption concerns "the key's set" (uploads.md). That page does add that DeleteObjects pings every set, but not this cost.
- **Trigger:** one of two sets lacks 4 disks. boto3, with a correct clock and 5 attempts, deletes 500 keys of the other set, which takes 2 s. A client whose clock is 5 minutes ahead has written them.
- **Expected:** all are deleted by the first attempt, as by 0.4.0 and in the control. **Got:** 500 `InternalError` five times, and 201 and 218 keys remain, in 2 of 2 runs.
- **Cause:** `crates/gateway/src/request_watch.rs:189` probes all sets for DeleteObjects, so each attempt is interrupted after 1 s. It is then neither concurrent nor a retry, for all its keys.
- **Script:** `bulk_deletion_fails_beside_unrelated_set.py`.
