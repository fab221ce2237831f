# One of two overlapping attempts of a part is refused

- **Found by** a review of the promises, by a model. It is the cost of [another fix](last_acknowledged_body_loses.md), and 0.3.0 did not have it.
- **Symptom.** Body A is being sent while body B, with a later signature, is sent and acknowledged. A then ends and gets 503 or 500. Its retry succeeds.
- **Why it has no fix.** A's client may still be waiting, or it may have given up and sent B while a proxy delivers the rest of A. The node receives the same
  bytes in both histories. In the first, a 200 makes A the last acknowledged body, so A must win. In the second, nobody reads that 200, so B must win.
  Only a refusal lets the last acknowledged body win in both.
- **Failed attempts.** 0.3.0 acknowledged A and kept B, which was wrong in the first history. Acknowledging and keeping A was
  [wrong in the second](abandoned_part_wins_within_five_seconds.md).
- **Test.** `overlapping_attempt_with_an_earlier_signature_is_acknowledged` is expected to fail.
