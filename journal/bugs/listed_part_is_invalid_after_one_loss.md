# A listed part was invalid after one loss

**Found by** the simulation, and reproduced by the tester of known bugs, a model.

**How it showed.** A part got 500 with 8 shards, and ListParts showed it. One disk was emptied, and Complete answered `InvalidPart`.

**Cause.** A first attempt won by its commits, so 8 of them looked like an acknowledged part with a disk down.

**Fix.** [Every attempt wins by markers](power_failure_makes_unacknowledged_part_lost.md), which follow 9 commits. That page has the cost.
Answering 503 at 8 shards instead would have stopped ListParts whenever 4 disks are down.

**Tests.** `part_that_has_failed_with_eight_shards_is_not_listed`. The simulation excuses this case only in seeds with an upgrade.
