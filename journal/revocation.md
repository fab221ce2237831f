# Revoking access keys

A key was removed from `cluster.toml` on 11 of 12 nodes. Of 14 deletions through HAProxy, 13 were
refused and 1 succeeded, and status was `healthy`. A node that is down during the reload returns in
the same state, so a revocation has to be stored in the cluster and not in files.

## Where a node learns of a revocation

| Option | Problem |
|---|---|
| The command tells every node | A node that is down, paused or cut off misses it |
| One register for the cluster | Every GET depends on that register's set, which breaks P4 |
| A register in every set, cached under a lease that the command outwaits | Nearly free, but a suspended machine's monotonic clock stands still, and it resumes with a valid lease. P9 excludes clocks |
| The version of the list in every message to a disk | No extra round, but each operation would have to check before each of its effects |
| **A register in every set, read after each request arrives** | One more round of 12 calls, answered from memory |

Only the last was built. The list only grows, so the read is a union of 8 copies and needs no
agreement or write-back. Requests that wait together share a read. It runs after admission, so the
permits bound it and a request that was queued during the revocation is refused too.

The same build with and without that read, on 12 nodes with one set in memory, in three alternating
runs with 128 clients. The figures are the CPU time of all nodes, in the test profile; the machine was
too busy to compare rates.

| Request | Without | With |
|---|---|---|
| GET of a 1 KiB range | 1.05, 1.01, 1.02 ms | 1.24, 1.26, 1.23 ms |
| PUT and GET of 4 KiB | 6.74, 6.40, 6.38 ms | 7.83, 7.30, 7.42 ms |

With many sets fewer requests share a read, which was not measured. A part of 64 MiB pays the same
single round. If small reads become the bottleneck, the fourth option removes the round.

## Admin calls without a quorum

`status`, `format`, `reset-set` and `fault` are needed exactly when no set answers. They ask the
same question and proceed with the disks that reply, including those that are still catching up.
`reset-set` needs all 12 disks open, so any survivor of the set stops a revoked key.

## Comparing configurations

| Digest of | Problem |
|---|---|
| The file | Comments and order count, and a secret's content does not |
| Each section as sorted TOML | `"1m"` differs from `"60s"`, and a default from its absence |
| Each section's values in effect | A release that adds a setting would make every rolling upgrade `degraded` |
| **Both of the last two, of which one must match** | Two digests per section |

## Requests that outlast a revocation

A PutObject that began before `revoke-key` and sent a byte every 15 s got 200 after 150 s. A slow download has no
bound either. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Cancel requests when the node learns of the revocation | An idle node learns late, and a cancelled write has an unknown outcome |
| Decide inside the key's register | The only atomic option, but parts never pass through a register, and the list is in another one |
| Read the list again | Chosen. After each body, before each key of a DeleteObjects, before Complete publishes, and every second of a download |

A check that is under 10 ms old is not repeated, so a small write on an idle cluster has no further round. What
remains is the time from the check to the commit, which the client does not control. A repeated check waits up to
25 s for a quorum, since failing would discard a whole body.
