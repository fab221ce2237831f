# New shares evicted or blocked requests beside free permits

- **Found by** the fixes tester, a model.
- **Symptom.** A large part at 8 times the minimum rate was evicted in all 3 attempts. Waiters for a contended key evicted an unrelated slow part beside 24 free permits, and kept free ones from slow clients. And 8 trickling bodies blocked such a key.
- **Cause.** Last attempts had lost their exemption. Eviction did not know the share of a key, and that share counted bodies that waited for their clients.
- **Fix.** Last attempts above the minimum rate are exempt again. A request beyond the share of its key evicts and reserves nothing, and slow bodies do not count for it.
- **Tests.** `bodies_above_the_minimum_rate_lose_only_permits_beyond_their_share_and_no_last_attempt`, `waiters_for_the_share_of_a_key_*` and `slow_bodies_do_not_use_the_share_of_their_key` in the scheduler's tests.
