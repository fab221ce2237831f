# A partly lost master blocked the copies of its key

- **Found by** a tester of the leads, a model. Script: `lost_second_part_blocks_replication_of_key`.
- **Symptom.** The intact upload that followed stayed `PENDING`.
- **Cause.** Later versions pass a lost one, but the test for a loss read one byte. The error of any other part arrived
  as text.
- **Fix.** Each attempt compares all parts with the disks' lists of files. A failed read in the middle of a PutObject
  keeps its type too. A lost version no longer makes the remote count as down. A new reply of `CopyPart` was the first
  idea, but by then the lost version has taken the queue's remote upload from a later one.
- **Cost.** One ListFiles on each disk for each attempt on a master, in place of one read.
- **Tests.** `test_version_with_a_lost_part_holds_back_no_later_one` in `tests/clients/test_faulty_targets.py`.
