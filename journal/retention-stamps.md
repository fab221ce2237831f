# Stamps for retentions

## The problem

Holds and tags have [stamps](replication-stamps.md). Retentions had none, because replication only extends them and so cannot loop. But a client can remove a
governance retention, and a site's default can change a copy's mode. An echo then undoes the removal, or brings that mode to the origin. Without any echo, a
lock misses the third site.

## Options

| Option | Result |
|---|---|
| Send a received retention to every destination | The echo undid removals and changed modes |
| Send it only between replicas | It missed the origin's other remotes, and returned to a duplicate at the origin |
| Record the sender in the queue | Not built. It ends the echo of two sites. With three, the change still returns by the other route |
| The latest stamp wins, as for tags | Not built. A later, shorter retention at one site would keep a longer one of another from spreading |
| **Each version lists the changes that it has applied, by author** | Chosen. A worker sends those that the copy lacks, and never one of the remote's own |

A change has the retention that its client asked for, not the version's resulting one, so no bucket's default travels with it. Its author is a version
and not a site: two duplicates at one site would otherwise hide each other's changes.

## What the model corrected

The model got governance retentions, their removal, a star, a line and a ring. It then found these defects in the first draft:

| Defect | Fix |
|---|---|
| A version that was still pending as new sent its whole retention again, after the remote's client had removed it | A version shows `removed_until`, the latest date that its clients have removed |
| A change that arrived with a new copy did not go on to a site that already had the version | Such an arrival queues the retention |
| After a client had shortened its retention, the middle site kept the longer date under the newer stamp, which returned it to a site that had removed it | It keeps both changes, each with its own stamp |

`removed_until` also keeps a scan or `--requeue` from restoring at the origin what its client has removed. A repeat at the origin takes the retention
of the version that it repeats there.

## What remains

- A change from 0.5.0 has no stamp, and is not sent on, like its holds and tags. `compare` lists it.
- With several routes, a client's shorter retention can overtake its longer one. One site then has the longer and another only the shorter, which `compare` lists.
- A repair gives a copy the version's whole retention, including the default of the sender's bucket.
- A version accepts 32 changes, two for each author. Beyond that its copies stay pending.
