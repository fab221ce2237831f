# Stamps for replication

## The problem

Release 0.5.0 stored one of four reasons for a pending version, and guessed from it which site was newer. Testers showed
that a change of a tag released legal holds, that deleted masters returned, and that a draft stayed current at the remote
while `compare` exited with 0. The last local fix had caused a new case, so the mechanism had to change.

## The rules

`crates/delivery/src/replication/decisions.rs`, `attributes.rs` and `findings.rs` have them as functions without I/O.

1. **Holds and tags have stamps,** which the receiver merges. A plain remote (MinIO, 0.5.0) gets only what `CopyWork` names.
2. **The head replaces the remote's current version only if that has a lower order.** A restore raises the order just above
   the deleted versions, not to the present, so that it hides nothing newer. A queue ends with this check.
3. **A remote with rules decides about its own versions.** Only a repair returns one, and only to a bucket without rules.
4. **Check before acting.** Every write names the current version that it expects, also Complete. A cancellation keeps what
   is known, and a destination whose rules return has a new epoch, in which a scan verifies every copy.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which release ends a hold | For each site, the stamps of its last hold and last released hold, merged by maximum | The later stamp wins: one jump of a clock lets an old release end a new hold. The release names one hold: after hold, release, hold and release during an outage, it names one that the remote never got, and the first stays for good |
| What a plain remote gets | Flags in the copy's state | The stamps last sent: three more numbers for each destination, and none exists for a change of 0.5.0 |
| Who an origin is | A hash of the cluster's id and the bucket | The cluster's id: a replica on its way to another bucket of its first cluster would count as deleted there |
| How later versions exceed a replica from a fast clock | Its arrival raises the key's sequence | A second counter, and a stored order for every version |
| Changes that 0.5.0 sends | They get no stamp, and are not sent on | Stamping them on arrival: after the sender's upgrade, its pending tags would be older, and its release would not end the hold |
| When to search for a copy | Unless the version is new and has one destination. Only objects with its ETag are read | Always: a key with n versions would cost n² / 1,000 listings in the plain one-way case |
| A repeat of the head | It is queued like any version | Sending it from the check itself: its remote upload would have no pending version, and lifecycle rules could expire it |
| A hold that the remote's client has released | A repair sets a new hold here first, and sends that | Raising the stamp only in the request: no later release here would end it |
| Which versions get stamps | Those with a copy or an origin | All: a bucket without replication now keeps its records byte for byte |

Until the cluster has version 6, a swap records work as the reasons of 0.5.0, and its worker treats every remote as plain.
Afterwards such a reason still counts as the work that it stood for, so an upgrade neither scans nor sends anything again.

## The model

A Python model of the first design explored all orders of up to 6 operations. Its corrections were not added to it,
because the first option above replaced them. `crates/delivery/src/replication/model/` instead runs the production
`KeyRecord` and decisions, with crashes, retention, lifecycle rules, wrong clocks, sites before their upgrade, and two
failbacks. Its histories are drawn from seeds: the record's counters make nearly every state unique, which defeats an
exhaustive search.

It found three defects that no test with clusters had shown:

| Defect | Fix |
|---|---|
| A noncurrent replica took the current copy of its origin for its own. If only the older of two replicas had a hold, a failback never ended | Such a version keeps its recorded copy |
| A repeat carried a pending hold or tags as part of a new version. The next site in a chain did not have to repeat that, and so sent no change | A worker updates the existing copy before it repeats one |
| `compare` took a version that was restored before it had any rule for a restore of 0.5.0, and listed it below a newer object | That check applies only to replicas, and to rules without an epoch |

The last two needed links that stay down during several operations. Random steps alone rarely let one worker lag so far.

Its properties have these exceptions, each of which `docs/replication.md` states or `compare` lists:

- With several writers, the current versions must agree only in a two-way layout without deletions. Otherwise `compare`
  must list the key, or the remote's own client must have written what is current there.
- If the first site had not sent a restore at the failover, the failback needs `--requeue` if that version is a replica
  there, or if the second site has restored one too.
- MinIO ignores the condition of a delete marker, which can therefore hide an object that its client has just written.
- A repeat that is in flight can return a version which its origin has just deleted.

### A review of five exceptions

They had been added together with the broken links. Each was removed in turn, and its violation traced.

| Exception | Seeds to its violation | Verdict |
|---|---|---|
| Any delete marker may hide a newer object at MinIO | Not run | **Narrowed.** MinIO has no such condition, but that excuses only a marker whose key has changed since the worker read it |
| `compare` may list the older of two versions of one origin | 4,954 and 20,707 | **Removed.** It hid [a bug](bugs/compare_lists_first_copy_of_repeat.md) |
| After an upgrade, only the other site's `compare` need list a difference | 7,316 | Kept. A replica of 0.5.0 has returned a deleted version above the origin's marker. If the origin listed that, its `--requeue` would revive the version at both sites. The other site's restores the marker, and the changelog has every site run `compare` |
| A failback may need `--requeue` if the first site has restored a replica | Under 25,000 | Kept. The runbook's step 3 always has `--requeue`. A raised order has no time, so `compare` cannot tell that restore from one by a client of the remote, which it must list |
| After one failback, the next need not make the second site's version current | 39,540 | **Narrowed** to rules without markers. Step 4 has then put a late first copy above the second site's marker, and the first site rightly keeps that marker |

One violation remains, at seed 21,880 of the two-way upgrade. A version lands on top at a site that has a backlog of the same key. The other site then
repeats each version of that backlog as it arrives, instead of only the last.

## Costs

- Simultaneous writes at two sites converge with up to one duplicate each, also under retention.
- A rule that returns with existing objects verifies every copy, and sends those that the remote has expired.
- A multipart copy makes one more HeadObject. Each copy to Barrow saves GetBucketVersioning.
- `compare` reads the tags of every copy, because HeadObject need not show their number.
- A retention counts as ended only by the set's earliest time. After an outage that can lag the remote's clock, which then
  refuses the date. That version waits until the lag has passed or the clocks are confirmed.
