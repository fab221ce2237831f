# The writers of one key took every permit

- **Found by** the third history tester, a model.
- **Symptom.** While 400 clients wrote one small key, the parts of other uploads waited up to 27 s on idle disks.
- **Cause.** A PutObject keeps its permit while it waits for its key's register, and no share limited a key.
- **Fix.** Once other nodes have delayed a node's changes of a key, its PutObjects hold at most a quarter of that node's permits. The others wait in the queue.
  A key that only one node writes has no such share.
- **Cost.** In one pair of runs of the script on a busy machine, the slowest part fell from 18.9 to 0.2 s, and the key's rate from 7.6 to 5.9 requests/s.
- **Test.** `writers_of_a_contended_key_leave_most_permits_free` in the simulation's `scheduled/hot_keys.rs`.
