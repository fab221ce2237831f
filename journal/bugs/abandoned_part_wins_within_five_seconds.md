# A part that was abandoned within 5 s replaced the next body

- **Found by** a review of the limits in the promises, by a model. It was a regression of [an earlier fix](last_acknowledged_body_loses.md).
- **Symptom.** Body A stalled in a proxy. Its client gave up, and B was signed in a later second and acknowledged. A then ended and won.
- **Cause.** An overlapping attempt was stale only 5 s after its signature, on the assumption that no client has a shorter timeout.
- **Fix.** The exception ends 1 s after the request's arrival, or 2 s after the second of its signature. Testing the two delays separately left 3 s, as a tester of the fix showed.
- **Failed attempt.** Without any exception, 12 of 20 pairs of simultaneous clients with clocks 2 s apart got an error, and none on 0.3.0.
- **Cost.** Of two live attempts with different bodies, the earlier signature gets one retryable error if it ends last and takes over 1 s.
- **What remains.** Two signatures of one second have no order, as in 0.3.0. Refusing such a request would fail every quick replacement of a part.
  Holding each 200 until its second has ended would slow every small part, and would not order a request that its client has abandoned.
- **Test.** `request_that_may_have_timed_out_is_stale_beside_a_later_signature` in `versions/tests.rs`.
