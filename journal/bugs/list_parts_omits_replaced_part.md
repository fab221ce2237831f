# ListParts omitted a part that was being replaced

**Found by** the history tester, a model.

**How it showed.** 5 disks answered 0.3 s late while another node replaced the part. 22 of 30 listings omitted it.

**Cause.** Inventories are no snapshot. 7 preceded the new body, and 5 showed that it had won, apparently with 5 shards.

**Fix.** An attempt without enough shards is undecided, unless the same request saw it in an earlier round of inventories.
ListParts, Complete, backfill and status share that rule.

**Cost.** A second round before a part is called lost.

**Test.** The simulation's `part_that_is_replaced_between_its_inventories_is_listed`.
