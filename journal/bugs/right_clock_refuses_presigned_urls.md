# The node with the right clock refused valid presigned URLs

- **Found by** the third clients tester, a model.
- **Symptom.** Of 3 nodes, one was down and one was 2 hours ahead. The other answered 503 to a fresh presigned URL.
- **Cause.** Two clocks have no median, and the later one was taken, so that no expired URL is accepted.
- **Fix.** Each node remembers the latest median that had no tie, and advances it by its monotonic clock. In a tie, the latest of the nodes' values and the counted
  time decides between the two clocks. A URL is thus accepted only if it is also valid by every time on which these nodes have seen most clocks agree,
  since those last matched the counted time. A tester showed that without this exception, a corrected error decided every later tie.
- **Rejected designs.** The node's own memory is not enough, because its monotonic clock stops with a suspended machine. The counted time alone misses every outage.
  Each would let one slow clock prolong a URL.
- **What has no fix.** The only peer starts with a clock that is 2 hours ahead. The node sees the same if it was suspended for 2 hours, during which a peer with a correct
  clock has started. The URL has then expired, so only 503 is right in both histories.
- **Cost.** One call to each peer every 3 s during a tie. The message, `node.read_agreed_time`, needs cluster version 4.
- **Tests.** `jump_of_one_of_two_clocks_neither_ends_nor_prolongs_a_presigned_url` and `correction_of_one_of_two_clocks_ends_a_presigned_url` in `clocks.rs`.
  `presigned_url_is_accepted_after_the_only_peer_starts_with_a_clock_that_is_ahead` is expected to fail.
