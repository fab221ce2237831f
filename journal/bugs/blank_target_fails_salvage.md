# After a reset during a move, every salvage reported missing records

- **Found by** a tester, a model, with `blank_target_fails_salvage.py`.
- **Symptom.** It restored all objects, but exited with 2 and `too few old disks have readable records`, also with all
  12 old disks.
- **Cause.** The reset read the generation of an unlabelled disk from its retirements register. The empty register of a
  blank target decoded as the first generation, whose records salvage then missed.
- **Fix.** An empty register names the first generation only in a database that has caught up.
- **Cost.** None. A directory that release 0.5.0 has retired in this way keeps its name and the message.
- **Test.** `salvage_misses_no_records_of_a_target_that_was_blank_at_the_reset` in
  `testing/simulation/src/scheduled/moves.rs`.
