# A blank target must not cost its set a loss

A move retires its source before the target has a register, and a blank disk needs 8 peers. A tester stopped a set for
good with 4 takeovers and one loss, although 11 disks of each object were intact.

## One blank target at a time

| Option | Problem |
|---|---|
| Require 8 refilled peers | One lost object or a full set would block takeovers for good |
| Make the wait an obstacle of the outage | That resets the timer, so each further dead disk would wait for `repair.spare_delay` again |
| Wait for every peer that is not serving | Two disks that hang in their opening would block each other's replacement |
| **Wait for blank peers, and for the opening of the set's latest target** | The last of 4 dead disks waits for 3 copies of the registers |

A blank target reports an error while its peers have yet to learn of the move, so such an error does not end the wait.
A target that never starts is itself replaced after the delay, and gets a spare before the members that wait for it.

A member that waits keeps its spare from other sets in that pass. Without that, a set with 4 dead disks would get one of
4 spares, and three sets with one dead disk each would get the others.
