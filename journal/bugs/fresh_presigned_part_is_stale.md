# A freshly presigned part got 503 if its signer's clock was behind

**Found by** the tester of the fixes, a model.

**How it showed.** A client that was 5 s behind presigned a URL for each of 4 bodies of a part. The last two got 503.

**Cause.** [The fix of delayed parts](delayed_part_replaces_acknowledged_body.md) compared the URL's time with the set's clock.

**Fix.** A URL that was signed up to 15 minutes after that of the stored body is not stale. Other attempts have random ids, of which
about 1 in 1,000 looks like such a URL. A delayed request then waits 2 s for its disconnect instead of getting 503.

**Test.** `later_url_replaces_a_part_although_its_signer_has_a_clock_that_is_behind`.
