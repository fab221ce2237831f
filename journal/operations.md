# Operations

Decisions about the commands and deployment, and what following the documentation revealed.

## Fault injection is off by default

`faults.enabled` lets tests slow or kill disks in the production binary, so they measure the code
that is shipped. It is off unless `cluster up` wrote the file, because `fault set --disk all --stall`
stops a cluster with one line.

## The health check asks the peers

| Option | Problem |
|---|---|
| 200 while the process runs (built first) | A node that is cut off from its peers, or has the wrong secret, keeps getting clients and fails them all |
| 200 while a local disk serves | A node with dead disks is still a good gateway |
| 200 while the node's sets have a quorum | One damaged set would remove 12 nodes from the load balancer |
| 200 while any other node answers (built second) | Does not detect a minority of two or more nodes that reach each other |
| **200 while the node reaches half of the nodes, or 8 disks of one set** | Calls more than one peer |

Two nodes that were cut off together [stalled most masters](site.md#other-findings), which led to the
last option.

## HAProxy passes TLS through

In HTTP mode the proxy could balance each part, but it would decrypt and encrypt every byte, and it
would sit between the client and the node's `100 Continue`. In TCP mode it balances connections, which
suffices because a client opens one per part in flight. HTTP mode was not measured.

## Found by using the product

| Observation | Cause | Change |
|---|---|---|
| The dashboard showed healthy uploads with 6 of 12 common holders | Each acknowledged part has up to 3 shards in flight, on different disks | Shards that are being written count |
| `repair --wait` returned at once after a disk was replaced | The node had not opened the new disk yet | It waits for disks that are joining |
| Status hid a dead node behind hundreds of lines of "has injected faults" | The list was in disk order | Faults are counted, and problems sorted by severity |
| Status said `healthy` while every disk was full | Health covered only redundancy | A full disk makes the cluster `degraded` |
| A node with a changed layout ran, with all its disks unused | The conflict was reported per disk | The node exits and names the difference |
| An open dashboard logged a line on every node every 2 s | Every POST is logged | The calls that it repeats use GET |
