# Every request that waited for a set polled it by itself

- **Found by** a failure of `listings_wait_for_a_short_outage_and_delay_no_create_on_another_set`, with an unoptimized build on 2 cores that also ran 5 tests and a compiler. Its outage outlasted the listings' 25 s.
- **Cause.** Each waiting request sent 12 pings twice a second, so its 500 listings asked for 12,000 a second. On a starved machine, that delays the disks whose return they await.
- **Fix.** The requests of a node share one series of polls for each set. Six copies of the test on 2 cores took 25 to 27 s instead of 32 to 34 s, in one run each.
- **What remains.** Each request still repeats its operation every 2 s, so enough starvation can still fail that test.
- **Cost.** A request may wait up to 500 ms for the next poll, instead of sending its first one at once.
- **Test.** `requests_that_wait_for_a_set_share_their_polls`. The failed test is unchanged.
