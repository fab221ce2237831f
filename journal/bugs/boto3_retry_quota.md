# Refusals exhausted boto3's retry quota (partly fixed)

**Found by:** the load tester, a model.

**Symptom:** With 118 s of disk time in flight, a master failed with `RetryQuotaReached` after 103 parts.

**Cause:** botocore has 500 tokens, charges 5 per retry, and refunds only a call's last retry. Each part that needs a third attempt thus costs 5 for good.
Second attempts went by the age of their upload, so the newest uploads needed three even where two sufficed for all.

**Fix:** Outside overload, second attempts go by their deadline. These are the failed masters of 8 clients in 2 hours of the queueing model, with one seed:

| Order of second attempts | 60 s in flight | 80 s | 100 s | 110 s |
|---|---|---|---|---|
| By the upload's age | 1 | 34 | 55 | 63 |
| **By deadline** | 0 | 0 | 0 | 44 |
| Also ahead of new third attempts, in the last fifth of their wait | 0 | 0 | 0 | 19 |

With real boto3, default settings and 90 s in flight for 15 minutes, 0 of 1,277 parts needed a third attempt, against 241 of 1,280 before.
Neither run failed a master in that time.

**Still open:** the reported load of 118 s. The last row was built and removed. Real boto3 still failed after 102 parts, and the model's goodput with
250 s in flight fell from 89 to 77%. Stronger promotions made third attempts time out at 118 or 120 s.

No order can sustain that load. By Little's law a part takes 118 s on average. Two attempts take at most about 110 s: two timeouts, a backoff and the write delay.
A first attempt that succeeds earns one token, so five of those (59 s) pay for one third attempt (160 s), which averages only 76 s. More would need
a wait past the timeout or the client's 60 s, reading bodies without a permit, or longer write delays.

The script's scaled default is beyond the same bound, and failed a master after 182 s. It keeps 30 s in flight, and two attempts take at most 28 s:
two timeouts of 10 s, a backoff of 1 s and a write delay of 7 s.

Longer write delays were tried and not kept. With limits of up to 22 s for second attempts and 31 s for third ones, the scaled script passed without any third attempt.
With default settings and 118 s, 276 of 921 parts still needed one in 850 s. No master failed in that time, but by calculation that rate exhausts the quota in about 45 minutes.
A queue timeout and such a delay also add up to more than 60 s.

**Cost:** In the model with 250 s in flight, goodput is 84 to 90% over four seeds, instead of 86 to 93%.

**Test:** The two tests of the retry quota in `crates/admission/tests/overload.rs`. The one with 118 s is expected to fail.
