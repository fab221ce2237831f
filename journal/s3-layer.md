# The S3 layer

## Problem

The HTTP layer has to do three unusual things: take a permit before it reads a body or sends
`100 Continue`, refuse a request so that a client in the middle of sending still sees the refusal,
and hold a thousand waiting requests in little memory. It is also on the path of every byte.

All figures are from a 32-vCPU AMD EPYC virtual machine that ran other work at the same time.

## Library

| Option | Assessment |
|---|---|
| `s3s` 0.14 | It has every operation's types. But it buffers each `aws-chunked` chunk, and the CRT client sends a whole part as one. It also accepts a truncated body and a wrong trailer, and keeps SHA-256 internal, which rules out hashing in lanes. Not built |
| hyper and quick-xml | Chosen. Bodies reach the store as slices of the read buffer |
| Our own HTTP/1.1 | It could read straight into stripe buffers. The encoder takes slices, so there is no copy left to save, and request framing is easy to get wrong. Not built |

hyper lacks two controls, which `connection/` adds beneath it: a `100 Continue` that the client did
not ask for, and freeing the read buffer.

## A waiting request was not free

The first guess was that a queued request costs only its kernel buffer. In fact hyper keeps the
buffer that the previous body grew, and fills it ahead of the handler when there is no `Expect`.
The test made 500 connections upload 3 MiB each, stay idle, and then start another upload, which
put 468 in the queue. RSS of the node in MiB, three alternating runs:

| | Before the connections | 500 idle | 500 uploading or queued |
|---|---|---|---|
| One hyper connection per socket | 44, 36, 46 | 209, 210, 214 | 267, 263, 277 |
| A new one on the same socket after each large upload | 43, 45, 39 | 62, 67, 61 | 100, 100, 98 |

A smaller buffer would also save the memory. The table gives the gateway's CPU seconds per GB, for
2 GB in 16 MiB parts through one of 6 nodes on tmpfs: the median and range of four alternating runs.

| Variant | Ingest | Read |
|---|---|---|
| 512 KiB, kept | 2.00 (1.86-2.02) | 0.88 (0.85-0.92) |
| 512 KiB, freed after each upload | 2.11 (1.89-2.18) | 0.83 (0.78-0.88) |
| 64 KiB, freed after each upload | 2.43 (2.39-2.53) | 1.00 (0.96-1.05) |
| HTTPS | 3.28 (2.96-3.43) | 1.35 (1.19-1.45) |
| HTTPS, 32 KiB buffer under rustls | 3.20 (3.11-3.34) | 1.30 (1.15-1.51) |

Freeing won: a standing queue is the normal state, and it saves two thirds of a swamped node's
memory for about 5% of its ingest CPU, where small reads cost another 15%. The HTTPS rows have TLS
between the nodes too.

rustls reads the socket 4 KiB at a time, so a buffer beneath it looked like a sure gain. Two series
showed none beyond the noise, and it was removed.

## Refusing without a reset

A refusal carries `Connection: close`; the node then shuts down its side and discards the input. The
same path serves every error that leaves a body unread, so there is no special case for `SlowDown`.
`tests/clients/test_overload.py` holds every permit and refuses parts that are already in transit.
All seven clients report `SlowDown`, over HTTP and HTTPS, and finish.

With default admission, 384 parts of other uploads in flight on one node and disks at 5 MB/s, all
seven uploaded 66 MiB at once:

| | rclone | s5cmd | CRT | mc | boto3 | AWS CLI | s3cmd |
|---|---|---|---|---|---|---|---|
| Seconds | 11 | 15 | 20 | 67 | 69 | 72 | 176 |
| Saw `SlowDown` | no | no | no | yes | yes | yes | yes |

On disks at 400 KB/s their server-side copies took 70 to 133 s, behind whitespace, and all read
back intact.

## Unknown input

An unknown query parameter on a write is treated as an unsupported sub-resource. With a list of
known-bad names, `PUT ?renameObject` or any later addition to S3 would replace an object with an
empty one. Headers get the opposite rule, a list of refused prefixes, because SDKs keep adding
harmless ones.

## What real clients showed

- boto3 1.45 and s3cmd still presign with Signature Version 2. The plan was version 4 only. Version
  2 is now accepted for object URLs, but not for listings, whose arguments it does not sign.
- s5cmd writes a space in `x-amz-copy-source` as `+`, so its copies first failed with `NoSuchKey`.
- The first CRT runs passed without testing anything: AWS CLI 1 was first on `PATH` and ignores the
  setting. The test now checks the version.

Two tests of ceph/s3-tests fail on purpose. Accepting a part number twice in Complete would let a
client that misnumbers its parts publish a short object. Refusing keys with C1 control characters
would refuse valid UTF-8.
