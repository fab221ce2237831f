# A reset omits no key unasked, and an erasure takes no needed shard

Testers showed two resets that exited with 0 and left acknowledged keys at 404, and two ways in which the eighth shard
of an object was erased. All four were decisions that the program took for the operator.

## Omitted keys

| Option | Problem |
|---|---|
| Exit with an error after the set is active | Clients already get 404, and no repetition can import into a set that serves |
| Always refuse | A set without 4 old disks could never serve again, and it blocks every listing |
| Store the consent with the retirement | An operator who finds a further disk an hour later could not withdraw it |
| **Refuse unless this command has `--omit-keys` and names the set** | Two sets without keys must be named in one command |

The flag permits an omission, and does not ask for one: the reset still imports all that it can. It does not replace
`--abandon-import`, and a `--from` with too few disks is still refused. Otherwise an operator who accepts the loss of the
last keys of a full set, and forgets `--from`, would lose all of them.

The estimate of the space is a lower bound from one disk's index: the inline objects, and each index entry twice. The
size of the old database would be an upper bound, but it is preallocated and never shrinks, so it would refuse resets
that fit. Reading the records would take a seek for each key. What the estimate misses leaves the set pending, which
costs time but no key.

## Old data

Erasing by the label's set was enough for the tester's script. A disk with old data is also kept from the spares, because
the planner assumes that a spare is empty, and a full set's old data fills most of a disk.

| `erase-retired` refuses while | Problem |
|---|---|
| Any lost version has its manifest in the old data | Without replication, no command needs that manifest, and a compliance retention would block the erasure for years |
| `at-risk` lists a version with a completed copy | That list can be incomplete just after a reset, and does not say what a salvage could do |
| **A salvage could restore a version, or a remote may have the bytes for an old manifest** | It lists the files of every version once |

A version whose shards turn out to be undecodable, or whose remote is gone, would still block it. That is the reason for
`--abandon-lost-objects`.

The root of a disk that was vacated before the reset is not erased. It may be a failed disk, which must not become a
spare by that.
