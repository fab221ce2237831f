# After 4 disks had died, one open part kept their set without writes

- **Found by** a tester, a model, with `hint_and_takeover_wait_for_each_other` and `four_dead_disks_under_load_get_no_spare`.
- **Symptom.** A part had 7 live shards. No spare took over, `drain` advised to abort the upload, and Abort got 503 for lack of a ninth disk.
- **Cause.** No member moved while a part had under 8 live shards, because that part would have counted as lost afterwards. But only a move
  restores the write quorum.
- **Fix.** The shards on [former disks](../former-disks.md) now count for parts, so the mover drops that check from cluster version 6 on.
  `drain` gives its disk up, so it keeps the check, but only while the set can abort the upload.
- **Cost.** A drain in a set without a write quorum can make an open part count as lost, until its disk returns.
- **Tests.** `open_upload_outlasts_the_takeover_from_disks_that_it_needs` in `scheduled/moves.rs`. It replaces a test with the same faults that
  required the members to stay, and still requires that the part is never omitted.
