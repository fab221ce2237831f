# Transport

## Problem

Each uploaded byte crosses the cluster's network 1.5 times, so the transport is among the largest CPU
costs. It must also keep disks apart: a stalled disk may not delay a call or another disk's shard.
And it must not grow with the square of the cluster's size.

## Design

| Traffic | Connection | Reason |
|---|---|---|
| Calls | One per peer, multiplexed | Small messages share system calls |
| Shard streams | One each, from a pool | TCP's own flow control isolates a slow disk, and the caller's task writes the socket with no queue or copy |
| A node to itself | None | It is 1/12 of the shards in a cluster of 12 nodes |

Multiplexing streams over HTTP/2 or gRPC was not built. A measurement that preceded this code gave
1.64 CPU seconds per GB ingested for `tonic` against 0.73 for plain TCP.

## Measurements

The machine was an 8-core AMD EPYC VM whose speed drifted by up to 50% between rounds, so variants
alternated. Cells give the median and the range.

- *Alone* is `cargo run --release -p barrow-rpc --example transport_cost`: both ends on loopback, 32
  streams, 3 to 7 runs.
- *In the cluster* is the nodes' CPU time to write and read 6.4 GB, as in
  [TLS performance](../docs/performance/tls.md), 3 to 5 runs.

| Mechanism, alone | Without | With | Kept |
|---|---|---|---|
| Connection pool; CPU µs per stream of 512 bytes | 322 (299-323) | 30 (21-33) | Yes |
| One write for all queued calls; CPU µs per call, 64 callers | 26 (24-27) | 5.8 (4.1-6.6) | Yes |
| Yielding before that write; 8 callers | 21 (21-25) | 17 (15-18) | No |
| The same; 1 caller | 58 (56-71) | 112 (107-114) | |

Yielding saved about 8% of the CPU time of 4 KiB objects in the cluster, within the spread of the runs,
and doubles the cost of a lone call.

| Socket buffers of a shard write | Alone, CPU s/GB | In the cluster, CPU s |
|---|---|---|
| **256 KiB** | 0.59 (0.49-0.62) | 32.0 (30.5-35.4) |
| 1 MiB | 0.40 (0.33-0.45) | 33.0 (31.9-38.3) |
| Autotuned | 0.48 (0.35-0.54) | Not run |

The gain of a third did not appear in the cluster, so the smaller buffers stay: they bound the bytes
that a slow disk can hide from its sender. A first cluster series did seem to confirm the gain, with
48 against 34 s. There the 256 KiB run always followed a run with small objects;
the difference vanished in a series without them.

| TLS variant | Alone, CPU s/GB | In the cluster, CPU s |
|---|---|---|
| **rustls with `ring`, defaults** | 1.14 (1.07-1.21) | 62.9 (58.2-67.9) |
| AES-128 instead of AES-256 | 1.10 (0.95-1.16) | 59.2 (57.6-61.1) |
| 64 KiB read buffer under TLS | 1.07 (0.83-1.29) | 59.9 (57.8-70.6), with AES-128 |
| A whole frame per write | 1.04 (0.85-1.21) | 59.1 (53.4-64.8), with AES-128 |
| `aws-lc-rs` instead of `ring` | 1.02 (0.85-1.10) | Not run |

None is clear of the noise: the defaults gave 58.4 (57.8-63.5) in a later series. The buffers cost
memory on every pooled connection and `aws-lc-rs` lengthens the first build, so none was kept. In a
profile of clients and nodes together, AES-GCM has 13% of the samples and `memmove` 5%. Kernel TLS
could remove the copies and restore zero-copy reads, but the test kernel lacks it.

The same profile showed over 6% in big-number arithmetic. `rcgen` had generated P-384 keys, and a
short run opens about 1,200 connections. Certificates now use P-256. The cluster's total did not
measurably change: 60.1 (56.4-61.2) against 58.4.

[tls.md](tls.md) has the later work that found the remaining costs.

## Failure detection

There are no heartbeats. Each case has its own signal:

| Peer | Signal | Time |
|---|---|---|
| Killed | Reset, then refused connections | One round trip |
| Cut off or without power | Calls stay unacknowledged; then the handshake times out | 6 s, then 5 s |
| Paused | The handshake of a new stream times out. Calls wait for their caller's timeout, in at most 64 MiB | 5 s |
| Restarted after power loss | Its handshake has a new instance id, which discards the old connections | At its first contact |

After a timeout, callers fail at once while one probe reconnects. At first a refused connection was
remembered in the same way, with probes up to 250 ms apart. One of 45 local clusters then failed to
format, because a node still held its peers to be down just after they had started. A refusal is as
fast as the shortcut, so it is no longer remembered.
