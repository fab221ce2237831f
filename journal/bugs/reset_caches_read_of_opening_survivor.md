# A reset kept refusing 4 intact old disks

- **Found by** a tester, a model, with `reset_caches_read_of_opening_survivor.py`.
- **Symptom.** If the command had once run while a survivor's node started, it advised a new cluster for as long as it
  was repeated, in 10 of 23 trials.
- **Cause.** A node opened the survivor's database read-only while the disk recovered it, and kept that opening until it
  had been idle for 5 s.
- **Fix.** `FindOldDisks`, with which every command begins, drops the openings of a configured disk's own database.
  Retired and mounted databases do not change, and stay open.
- **Cost.** None measured.
- **Test.** The script, since the race needs a node's real start.
