# Adding nodes to a running cluster

The map was derived from the configuration file and never changed. A node that restarted with 12 more
nodes in its file exited, after `cluster check` had called the file valid.

## Where the map lives

| Option | Problem |
|---|---|
| In the disk labels | 576 files to rewrite, and no agreement between two operators |
| One register with the whole map, copied to each set | About 50 kB at 480 nodes, which every listing would read from 12 disks |
| An epoch in every reply | Changes every message, for three operations that need it |
| **One write-once register per expansion, on each set** | A listing makes 12 more calls, answered from memory |

A node asks only for the next number, whose register is normally empty. Labels keep the epoch in which
their node joined, so none is rewritten.

## Who drives it

The first plan reserved the nodes in the map and then started them. A wrong disk count would have been
permanent, since the map only grows. Now the added nodes format their sets first and swap last, so
nothing is decided until all their disks work. They also drive every step, because only they know
both the old and the new addresses. Resuming is then their normal loop, and the command only writes
files and waits.

The price: the loser of two simultaneous expansions may have formatted its disks, and must be wiped.

## What was wrong at first

- An added node trusted its configured sets. With a losing file, its set 1 is not the cluster's set 1.
  A configured set now counts only once a register confirms it.
- Nodes learned the map only from sets. If the only first set is lost and its nodes restart, they
  know of no other set, and `cluster format` or `reset-set` on one of them would have dropped every
  forward. Nodes now also announce the map to each other, and both commands go to an added node.
- The model shows why readers ignore the phase `Decided`: one that
  adopts a proposal from 8 disks can end up with the loser's nodes.

## Measurement

One run of `barrow bench scenario expansion`, in the test profile on a shared 32-vCPU machine with a
load average above 100. 96 clients kept using the first 12 nodes.

| Figure | Result |
|---|---|
| From the command until the set is active | 4.8 s |
| Goodput before | 15.8 MB/s, 79% of one set's roofline |
| Goodput in the first and the second minute | 1.94 and 1.98 times that |
| Masters verified, and failed | 479 and 0 |
| Listings complete, and failed or incomplete | 469 and 0 |

An earlier run gave 0.95 times, because the harness had set `placement.sample_count = 1`. With that
setting a new set gets no master.

The copies of buckets first had the index prefix of the ownership claims. Only a test that resets the
first set after an expansion found it.

## The rules in 0.2.0

### Joining

The added nodes do the work themselves. Every step can be repeated, and any of them can finish it.
Each set has one register per expansion number, and that on set 0 decides.

| Step | Phase afterwards | If it stops here |
|---|---|---|
| 1. Format the new sets, once all their disks are open | | The cluster is unchanged. The nodes can be removed from the file |
| 2. Swap set 0's register. Nodes that find another expansion there exit | Decided | The number is taken |
| 3. Commit the expansion on every set | Listed | Listings and changes to buckets need the new sets |
| 4. Copy the buckets and the revoked keys to the new sets | | The same |
| 5. Mark the expansion on every set | Active | Nodes pass the mark on, and the sets take keys |

### How a node learns the map

The registers hold the added nodes' layouts and addresses, so a node needs no newer configuration
file. An address in its file takes precedence. The handshake between nodes compares only the first map.

| Occasion | Source |
|---|---|
| Every second | One of its own sets, and a random node that announces what it knows |
| A forward or an upload id names an unknown set | Any set, before the request continues |
| A listing | Any set, while it scans. If the map has grown, it scans again |
| A change to a bucket, a revocation, a rise of the cluster version | Any set, after its first step |

A new set has keys only after step 3, so a read of any one set finds every set that had a key when the
read started. Whatever that read misses happened before step 4, which then copies it.

### At peak

In `barrow bench scenario expansion`, 12 nodes grow to 24 while 96 clients upload parts of 256 KiB to
disks of 2.5 MB/s. In one run on a shared 32-vCPU virtual machine, the new set was active after 4.8 s,
and goodput rose 1.94 times in the first minute and 1.98 times in the second. None of 479 masters
failed, and all 469 listings were complete.
