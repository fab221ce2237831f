# A listing waited 34 s beside paused nodes

- **Script.** `listing_exceeds_its_timeout`
- **Found by** the tester of this release's fixes, a model. No release has it.
- **Symptom.** With 5 of 12 nodes paused, a listing got its 503 after 34 s, which is beyond the 30 s of the SDK for Java.
- **Cause.** [The wait for an outage](mc_mirror_exits_zero_without_copying.md) began attempts for 25 s, but cancelled none, and one takes 10 s on silent disks.
- **Fix.** A repeated attempt is cancelled at 25 s, and so is the read of the revocations. The first read of a page is not, because a page can take longer without any fault.
- **Cost.** None.
- **Test.** Only the script, because the defect is a duration.
