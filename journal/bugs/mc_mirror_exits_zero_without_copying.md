# `mc mirror` exits with 0 after a failed listing (partly open)

- **Script.** `mc_mirror_exits_zero_without_copying`
- **Found by** the tester of the clients, a model.
- **Symptom.** While one of two sets was down for 12 s, mc exited with 0 after 5 s, with none of 10 files. The manual recommended it as a tool that stops.
- **Cause.** mc's exit status ignores a failed listing. Barrow answered each listing with 503 at once, so 10 attempts covered 5 s.
- **Fix.** A listing repeats its reads for up to 25 s, so the attempts of mc and s5cmd cover about 4 minutes. The key is checked again after the wait. Listings have their own pool of 128 permits.
- **Rejected.** Waiting in the secondary pool of the other operations would have taken the permits of changes that wait for a busy key on a healthy set. A listing needs every set, so in its own pool a waiting one delays none that could succeed.
- **What remains.** A longer outage, a node that is cut off, or a broken response. Only mc can be fixed.
- **Cost.** During an outage, a listing gets its 503 after 25 s. A node runs up to 128 more requests.
- **Tests.** `listings_wait_for_a_short_outage_and_delay_no_create_on_another_set`, with 500 listings. `test_mc_mirror_reports_a_failed_listing` is expected to fail.
