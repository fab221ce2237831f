# Backfill never gave a late node its shards

**Found** by the tester of the write path, a model. Its script is `backfill_and_status_ignore_late_node.py`.

**Symptom.** On an idle cluster, an open upload stayed at 11 shards beside a node that replied after 1.2 s. Status was degraded and named no problem.

**Cause.** Backfill took its inventories as Complete does, which waits for the members after the ninth for 1 s, or for 20 ms once they are known to be late.
A member without an inventory is neither counted nor rebuilt.

**Fix.** While no client writes, backfill waits up to 3 s for each member that is healthy or only late. Under load a late member gets no rebuilt
shards anyway, and would delay the examination of every active upload.

Status did not name that node at first. Each node now reports the peers whose replies have all been late for 30 s, which is the observation by which its writes
skip them. Status names such a peer as `late`. A shorter time would name the nodes of any busy machine.

**Cost.** On an idle set, each examination takes as long as the latest member's reply.

**Tests.** `backfill_gives_a_late_member_its_shard_while_no_client_writes` and `status_names_a_node_only_while_it_stays_late_under_write_load`.
