# Raising the cluster version with nodes or disks missing

## Problem

0.2.0 raised the version only when every disk of every node was open, and a site of 576 disks often has a dead one.
Until then each node polled all others every second, which is 230,000 calls a second at 480 nodes (calculated).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What makes new formats safe | 8 disks of every set require the version, and their nodes refuse older peers, also on open connections | Every node. A command that names the absent nodes: an upgrade that nobody finishes would lack its fixes during the next outage |
| When older peers are refused | From the required version | From the write version. A paused old gateway could then still find a quorum after the first new record |
| When a node counts as absent | After 30 s without an answer | At once. The restart of the last node would end the chance to roll back |
| Who polls | Each node asks one random node per second, and asks all if it draws itself: about 2 calls per node and second | The lowest node that answers. It may be the one that cannot connect to the others |

Blank disks count among the 8, so a lost set can be replaced and reset during an upgrade.

The tests run both real programs under load: once with a rollback, and once with a dead disk and a node that is down.
