# A slow link made a node queue replies until it ran out of memory

**Found by** the stress tester, a model.

**Symptom.** One node's replies to one gateway passed a link of 100 Mbit/s. Every client got prompt answers from the
other disks, while that node grew by 35 to 240 MiB/s.

**Cause.** The reply queue of a connection had no bound, on the assumption that a peer which stops reading loses its
connection. A peer that reads slowly keeps it. Gateways continue after a quorum, so nothing slowed their calls.

**Fix.** All connections of a node share 256 MiB for unsent replies (`crates/rpc/src/tcp/replies.rs`). Above that, the
longest queue loses its oldest large replies, so a slow peer displaces nothing of a fast one. Replies up to 4 KiB are
sent first and dropped last. Backpressure on the requests was rejected: the socket buffers hold thousands of small
requests, each of which can produce megabytes, and the gateway would queue further stale ones.

**Cost.** One mutex per node, taken twice per reply. A dropped reply is a lost message, so its call times out. That also
happens on a fast link if more than 256 MiB of replies wait at once. No format changes.

**Test.** `replies_to_a_slow_peer_are_bounded_and_displace_none_to_another_peer` in `crates/rpc/src/tcp/tests/replies.rs`.
