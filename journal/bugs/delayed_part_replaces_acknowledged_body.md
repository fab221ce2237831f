# A delayed part replaced the last acknowledged body

**Found by** an earlier safety tester, and reproduced by the tester of known bugs, both models.

**How it showed.** A request with body A was held back, B was sent and acknowledged, and A then arrived and replaced B. A was
presigned, signed in B's second, or signed by a clock that was 5 s ahead.

**Cause.** Only a header signature of an earlier second made a request stale.

**Fix.** These are now stale too, and get one 503:

- A request of the same second that arrives 2 s or more after its signature.
- A presigned URL that is older than the stored body. One URL may be used for several bodies, so the leading 20 bits of the
  attempt id hold the URL's second, and a body that came with such a URL makes nothing stale.

Any other replacement whose signature does not show that it is new waits 2 s. The close of an abandoned connection follows
its last byte, and cancels it. That narrows the cases below, and proves nothing.

**What no server can tell.** In each pair, the delayed and the new request have the same bytes and arrival time. Refusing both
once would only move the problem to the last row.

| Delayed request | Identical new request |
|---|---|
| A clock is ahead by d, and the delay is about d | A correct clock and no delay |
| A's clock is ahead of B's, or B's is behind | A's clock is behind, and it follows B |
| The same presigned URL as B, or one of version 2, which states only its expiry | The URL is used again |
| A URL that was signed up to 15 minutes after that of B | [Its signer's clock is behind](fresh_presigned_part_is_stale.md) |
| The delay is under 2 s, and B was signed in the same second | A quick replacement |
| A second delayed copy with a later signature, after the first was refused | The retry |

If its connection stays open, such a request is acknowledged, and is then the last acknowledged body.

**Cost.** The 503, and 2 s under a permit, only for a request that replaces other content. No format changes.

**Tests.** `presigned_part_is_refused_once_if_another_url_has_stored_a_body_since`,
`delayed_part_is_refused_but_a_retry_with_a_wrong_clock_is_accepted`, which used to require that a request of the same second
is accepted 10 minutes late, and `replacement_is_immediate_only_if_its_signature_shows_that_it_was_not_delayed`.
