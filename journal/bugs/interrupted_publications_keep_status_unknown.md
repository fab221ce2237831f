# Interrupted PutObjects kept the status `unknown`

- **Found by** a developer, a model, while running the script of [another bug](interrupted_puts_block_key.md) on a machine with a load above 100.
- **Symptom.** After a crash during 256 PutObjects, status stayed `unknown` for over 90 s. At a load of 30, it was healthy after 5 s.
- **Cause.** Before a restarted disk counted as a holder, each report made it read the record of every upload that was being published at its
  catch-up, all within 1 s. An upload whose gateway had died stayed in that list until it expired, so every report timed out again.
- **Fix.** The disk commits one round without a change on each such register. No earlier round can publish afterwards, and a later one
  learns of the disk's start. So the upload leaves the list.
- **Cost.** One register change for each restarted disk and each key with a running publication.
- **Test.** `many_interrupted_publications_do_not_keep_the_status_unknown` in the simulation's `scheduled/false_alarms.rs`. Its reads
  take 50 ms, and it fails without the fix.
