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

Seconds from the fault until status exits with 0, with 12 nodes, 3 sets, 60 small objects and a delay of 3 s. Each figure
is one run on a shared core, and the second column is an unoptimized build.

| Fault | 0.5.0 | One at a time |
|---|---|---|
| 4 dead disks of one set | 7.4 | 10.9 |
| A dead node with one disk of each set | 5.0 | 4.9 |

No node of 60 disks was timed. The planner's test moves all its members in one pass, as before.

## The source as the eighth peer

One blank target and 4 losses still leave 7 peers. Every drain passes through that state.

| Option | Problem |
|---|---|
| Copy the source's database before the commit | The source votes until the commit, so the copy misses changes |
| Accept 7 peers if the other 4 members answer as blank | It needs no source, but does not help while those 4 are dead |
| **Accept 7 peers and the fenced source** | One more message, and a copy of the whole database from one disk |

The model check fails with a source that is not fenced, with the source of an earlier move, with a source that never
caught up, and without a source. It counts an unfenced source as one of the 4 losses, as it did before.

The move in the source's label is not enough for the fence, because a node can write that label while it still closes the
disk. The state `vacated` follows both. The node also discards any read-only opening from before that state.

A target that has served and was emptied later looks like a new one. Using its old source would be safe, since it is one
of the 4 losses itself. But a set with 5 emptied disks would then recover or not, depending on a forgotten disk. So a
target uses its source only if no peer knows a start of its epoch that it has forgotten, or if it still has its spare marker.
A blank database does not outlast a restart, so the target of a takeover [writes one too](bugs/restarted_takeover_target_needs_reset.md).
