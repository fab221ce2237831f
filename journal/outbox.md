# The outbox and events

## Problem

Events and replication must both know of every change of a key, also after a crash. A bucket without rules must pay nothing for that, and a target
that is down must not delay a client. [docs/events.md](../docs/events.md) describes the result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a change is recorded | In the swap that makes it, as optional fields of the key's record (tags 10 to 15) | A queue that is written afterwards loses changes in a crash, and costs an fsync |
| Where the rules are | In the bucket's record (tags 10 and 11), which a writer reads anyway. The settings have them in memory, also those of a pending change | A record of their own would add a read to every write |
| Who delivers | The gateway that has created a queue, at once. The set's coordinator takes the rest | The coordinator alone adds its polling interval to every event |
| When the coordinator takes over | It asks the node that the queue names (`IsDeliveryRunning`) | A lease needs a swap for each renewal during a master of hours. A fixed delay is too long for an event, or too short for a master |
| How it finds the queues | Two index scopes, ordered by target and time, with totals in memory | A periodic scan would read idle disks |
| A webhook that stays down | 256 events wait for each key, and the newest collapse | An unbounded list makes every swap of a hot key slower |
| The sequencer | A number in the key's record that starts from the time | A plain counter starts again when a key's record is emptied or reset |
| The cause of a change (client, lifecycle rule, replication) | A task-local value | A parameter of about 20 functions between the S3 layer and the swap |

Without rules, no optional field differs from its default. The record then has the bytes of 0.4.0 and no index row, so there is no added call or fsync.
Delivered events cost one more swap, which clears all that were sent.

Replication without versioning fails with the error `ObjectLockNeedsVersioning`, because errors are stored with the answers of invocations and
0.4.0 must decode them. The S3 layer gives it another message.

## Limits

- A reset of a lost set drops the events that wait there. It keeps the pending copies, because each version stores those.
- An emptied key stays on its set while events wait, even if that set is full.
