# Start numbers that can be erased

## The problem

A reply is void once its sender has started again, and a proposer learns that from the other replies.
A disk that catches up with only 7 peers leaves its start on 8 members. If 4 of them roll back and
catch up from the other side, and then the other 3, only the disk itself knows it. Its old reply and 8
new ones then make a quorum of 9, although only 8 members have the effect.

The part model had found this for markers. The register model could not: with 3 or 4 members, the
peers that a write needs always include one that knows. A new model has one phase on 12 disks in
groups of 1, 3, 4 and 4, and uses the `Tally` that counts promises, accepts, shard commits, markers and
manifest receipts. It showed the hole, and two more that we suspected while designing the fix.

| Hole | Faults | Fix | States with the fix |
|---|---|---|---|
| An erased start voids nothing | 3 rollbacks | A reply counts only if it knows the start of every other sender | 906,297 |
| An erased number is taken again, so the old reply seems to know it | 2 restarts with 7 peers, 3 rollbacks | The low 32 bits of a number are random | 2,715,973 |
| A disk learns a higher number of its own from one peer, replies with it, and takes it again after a rollback | 1 failed catch-up, 3 rollbacks of one disk | It replies to a write only with a number that it chose and 8 peers stored | 414,114 |

The first check also passed with 4 rollbacks (16,080,294 states). The simulation had not shown any of
the three. With the fixes, seeds 0 to 4,999 pass at `bf3ffc9`. The cost of the new rule under load was not measured.

## Options

| Option | Why not, or why |
|---|---|
| Ask the 9 members again before acknowledging | Simplest to prove, but one more round trip in every phase |
| Count only members whose start the gateway knew before the phase | A gateway's first request to a set would fail once, and so would every one after a restart |
| Count a disk as lost until it has 8 peers | That changes the fault model and not the system |
| Compare the replies with each other (chosen) | No message or format changes. A member that missed a start does not count with the started one until anti-entropy, about 2 s |

Shard commits were safe in the part model, because a stream ends when its process does. The general
rule no longer depends on that, and makes the rule for markers in [replaced-parts.md](replaced-parts.md)
redundant: the part model passes without it. [review-holders.md](review-holders.md) says what replaced it.

Manifest receipts are also voided by the later prepare phase, which the model does not cover. By
reasoning, that is safe for a publication: the prepare phase misses a start only if 4 of its
respondents have started since, and those are dropped too, which leaves at most 8 holders. A manifest
reply now needs 8 merged peers, as other replies in a write quorum do.
