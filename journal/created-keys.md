# Access keys as cluster records

## The problem

In a studio's trial of 0.4.0, a key for one contractor took a secret file, an edit, a check and a reload of every node.
A node that was down missed it, and no key could expire. Each request already waits for one read of the
[revoked keys](revocation.md), which costs a fifth of a small GET's CPU time, so a second read was ruled out.

Only the chosen option of each table was built. The others were rejected by reasoning, and have no measurements.

## Where a node learns of a key

| Option | Why not, or why |
|---|---|
| In the register of the revoked keys, with a revision per key | No further call, but each of 12 disks hashes that register for every request. A thousand keys would make it about 250 KB |
| A second register that every request reads | Doubles the calls that precede a request |
| **One immutable register per key, read when a node first sees its id** | Chosen. A cached key cannot become outdated, because the only changes are a revocation, which is read anyway, and the time |

Calls between nodes for 1,000 presigned GETs of an empty object on one of 12 nodes, background work included, in two alternating runs:

| Key | Calls |
|---|---|
| In `cluster.toml` | 24,357 and 24,399 |
| Created, with an expiry | 24,487 and 24,272 |

The price of immutability is that an id is used once. Revoked ids already had that rule.

A request with an unknown id now causes a read before its signature is checked. Those reads have a pool of their own, so a
flood of invented ids delays only the first use of a key on a node. Admin calls skip the read: they must work without a quorum, and
`barrow admin` tries its next key only after a 403.

A cached key remembers the set and generation that it came from. Without that, a reset that had lost every disk would leave a key that
works on some nodes and that `list-keys` does not show.

## Who gets an id

Set 0 decides, and the winner is then copied to every set. A reset can bring back a losing proposal from a surviving disk, and
it has the same generation as the winner. Ordering by a random nonce would then replace an acknowledged key half of the time, and
keeping the first value would never converge. So only the copy that follows the decision has `decided_in`, and outranks every proposal.

The node generates the secret. The command could have done so, which would make the call repeatable, but the audit log records the arguments of
every admin call. A creation that fails after the decision therefore uses up its id. It first reads every set, so that takes a failure
within those milliseconds.

## Secrets on the disks

A signature is an HMAC, so a node needs the secret itself, not a hash of it.

| Option | Why not, or why |
|---|---|
| A new secret file for encryption | Every existing cluster would have to distribute it before its first `create-key` |
| One root key that the cluster secret encrypts | A rotation changes one record. But an old cluster secret and an old disk then reveal all *future* keys too |
| **Each secret is encrypted under each cluster secret** | Chosen. A rotation takes one commit per key |

The ciphertext is deterministic: HKDF derives the AES-GCM key from the cluster secret and the key's whole definition. Every node that takes part
in a rotation therefore produces the same bytes, the merge is a union, and an edit of the rights on a disk makes the key undecryptable.

Nodes encrypt by themselves while they have both secrets, because a secret in an environment variable is rotated without `rotate-secret`.

The simulation's first run failed 16 seeds: a node read a key, a whole rotation finished before the reply arrived, and the node then
answered 403 because it could not decrypt the record. It now reads again if its cluster secret has changed meanwhile.

Secrets start with `barrow-sk-`. The audit log omits a claimed id that is really a secret, and a node cannot compare it with keys that it has not read.

## Expiry

| Option | Fails when |
|---|---|
| A date on the wall clocks | Most clocks are set back, or were ahead at the creation |
| A date on the counted time | A set was down: its keys would gain the length of the outage, with correct clocks |
| One date, against the later of both | The counted time lags by an earlier outage. Starting from the earlier clock makes a short key expire at birth, and starting from the later one trusts a clock that was ahead |
| **The lifetime, measured on each clock separately** | Both are wrong at once |

Both are wrong at once if all nodes restart with earlier clocks. The counted time is stored only once a minute, so a key that had just
expired would work again. A key therefore gets 503 while the wall clocks have fallen behind the counted time by over a minute since its creation.
That threshold grows by 0.1% of the key's age, because a raw monotonic clock that gains 50 ppm would otherwise reach it in 14 days.

The first version refused `create-key` in the first half second of a cluster, before any set had a counted time. The creation now starts it.

A [tester](testers/keys.md) made both wrong without a restart under wrong clocks. After an outage of 80 s the counted time lags by that much, so a later
step back of 90 s looked like 10 s, and an expired key worked again on every node. The set therefore [records](clocks.md#a-confirmation-shortens-no-period) the lead of the clocks at the end of each outage, and nodes answer 503
for an older key that has expired by that lead. The highest time ever seen would have done too, but one jump ahead would then stop every expiring key until a restart.
That now takes clocks that are ahead while a set starts, which no node can tell from an outage. The first fix kept the lead in memory, so a node that started after the step back accepted the key.

Both times come from the node's memory. `read_time_bounds` would be fresher, but it needs 9 disks where a GET needs 8, and makes calls.

## Left to do

- A machine that is frozen with both of its clocks accepts an expired key until its next survey of the peers, for up to 3 s. Presigned URLs
  have the same window. Sending the time with each reply of the revocation read would close it for both.
- `confirm-clock` advances the counted time, which shortens keys that were created before it by the same amount.
- The simulation catches the mutation `rotation_loses_created_keys`. `created_key_ignores_counted_time` has run with only 4 seeds, which all missed it.
- Ciphertexts under earlier cluster secrets, and expired keys, are never removed.
- The replicator compares every key in each pass, at 5 ms of interval per key. It was not tried with thousands.
