# Documented procedures

## The problem

An operator's trial of 0.2.0 followed the pages literally. Replacing the authority took every node out of
HAProxy within 4 s while status said `healthy`. The printed expansion put 12 new nodes in one rack and reported that
a rack may fail. A new address needed a restart of all nodes, which no page said. Each command had a test, but the
tests had their own steps and no HAProxy.

## Testing the pages

| Option | Why not, or why |
|---|---|
| Containers with systemd and sshd | Closest to a site, but CI has no container runtime |
| Ship the procedures as scripts | Sites differ in provisioning, so operators adapt the text anyway |
| Extract the blocks, and replace `ssh`, `systemctl` and `mount` by shell functions | Chosen. Deploying 4 nodes and 2 HAProxies takes about 3 s |

Each top-level command runs by itself and must exit with 0, because `set -e` ignores a failure before `&&`. The
stand-ins do not test systemd, file ownership or real mounts.

## HAProxy

| Question | Rejected | Chosen |
|---|---|---|
| Health checks after a new authority | `verify none` keeps a node with an expired certificate in rotation, and the clients need the new file anyway | The procedure updates one file for HAProxy and its clients |
| A frozen node held requests for 10 minutes | `on-marked-down shutdown-sessions` also ends the requests of draining and withdrawn nodes | A timeout just above the node's own, 130 s by default |
| A copy without an early 200 can be silent for longer | A timeout per request needs HTTP mode, and so the private key | The node repeats `100 Continue` every `s3.idle_timeout` |
| The PROXY header was optional, so a misconfigured HAProxy passed on forged ones | A second port for proxies | It is required from a listed address. Barrow's commands send a LOCAL header |

## Expansion

New disks form sets among themselves, so a small or single-rack expansion is permanently the weakest part of a
cluster. `expand` compares the most disks that one node and one rack have of a set, before and after. Nodes without a
rack count as one rack. A fixed rule, such as "writes must survive a rack", was rejected: it would accept a drop from
1 to 3 disks per node, and refuse to expand a 3-node cluster by 3 nodes.
