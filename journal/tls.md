# The cost of TLS

## Problem

The site encrypts every connection. That took a third of the ingest rate and half of the read rate, although
AES-GCM was 13% of the profile. Current figures are in [docs/performance/tls.md](../docs/performance/tls.md).

Unless noted, figures are CPU s/GB of the rig's `tls` profile with 8 parts per master, on idle Zen 3 virtual
machines. A cell is the median (range) of 3 runs in rotation. Equal runs differ by up to 12%, so small gains are
taken from `perf record -g`, by stage.

## Where the time went

TLS added about 1.6 s/GB to ingest:

| Cause | s/GB | Evidence |
|---|---|---|
| AES-256-GCM | 0.62 | |
| Copies | 0.5 | rustls copies each byte twice per direction, and allocates a `Vec` per record |
| System calls and wake-ups | 0.2 | rustls reads 4 KiB at a time and writes at most 64 KiB |
| P-384 key exchange | 0.33 | `bn_mul_mont_nohw`. The run is short; long-lived connections pay less |

An earlier entry blamed P-384 on the certificates, and changed those without effect. Putting X25519 first in our
list had no effect either: a rustls server selects P-384 whenever the client offers it, even at the price of a
second round trip. Nodes now do not offer it. S3 clients that offer it still get it.

## Options

| Record layer | Ingest | Read | Compared with, in the same series |
|---|---|---|---|
| **Ours on `ring`** | 3.83 (3.80-4.09) | 2.09 (2.03-2.14) | tokio-rustls with the same cipher and key exchange: 4.80 (4.55-4.82), 2.33 (2.21-2.33) |
| Ours on `aws-lc-rs` | 4.41 (4.35-4.90) | 2.18 (2.14-2.27) | The original: 5.22 (4.83-5.64), 2.47 (2.27-2.54) |
| tokio-rustls on `aws-lc-rs`, reads of 128 KiB and writes of 300 KiB | 5.14 (5.00-5.64) | 2.57 (2.46-2.59) | The same |

- **The unbuffered API of rustls does not work in place.** In 0.23 it still copies each received record into a
  `Vec`, so it was not timed. It does run our handshake, because only it can hand over a session that can still
  update its keys. It has no exporter, so the channel binding between nodes is a digest of the first traffic keys.
- **Kernel TLS** could not be tried: the kernel is built without it.
- **`aws-lc-rs` was the wrong guess.** On Zen 5 it encrypts 12.4 GB/s out of place, against 7.4 for a copy and
  `ring`. But it uses VAES only with AVX-512, so on Zen 3 the cipher took 1.33 s/GB against 0.62. The commit "Add a TLS
  record layer on aws-lc-rs" has that version, and the next one replaces it. It would also bring post-quantum key
  exchange, so it is the better choice once it has an AVX2 kernel.
- `ring` can decrypt to an earlier position in the same buffer. So ciphertext is read into the caller's buffer, and
  decryption itself removes the headers and tags. Sending needs one copy, into a buffer that a thread's connections
  share.

The price is a record layer of our own. Its tests run it against that of rustls, in both roles and with every
cipher suite, with key updates and with each byte of a record damaged.

| Change by itself | Ingest | Read | Kept |
|---|---|---|---|
| X25519 between nodes | Handshakes 0.33 to 0.07 in the profile | | Yes |
| AES-128 instead of AES-256, on `aws-lc-rs` | 4.50 (4.46-4.98) to 4.41 (4.35-4.90) | 2.25 to 2.18 | Yes: lower in each of 3 pairs |
| Batches of 512 instead of 256 KiB | 3.83 to 3.93 (3.84-3.95) | 2.09 to 1.94 (1.93-2.04) | No: settings that reads never use gave as much |
| `pread` instead of a pipe for shard reads | | 2.18 to 2.37 (2.24-2.44) | No |
| Shard sockets of 1 MiB | 3.83 to 3.95 (3.90-4.08) | | No, but 6 to 8% less on a busy Zen 5 |
| Client sockets of 1 MiB | 3.83 to 4.07 (3.91-4.10) | | No |

## Roofline

CPU seconds per GB, from `perf record -g` of one run each with `--parts 8`. An uploaded byte passes the cipher
3.75 times: once from the client, and twice for each of the 1.375 shard bytes that go to other nodes. A byte that
is read passes it 2.83 times.

| Stage | Ingest | Without TLS | Read | Without TLS |
|---|---|---|---|---|
| TCP | 1.22 | 1.20 | 0.86 | 0.67 |
| Files on tmpfs | 0.87 | 0.82 | 0.29 | 0.16 |
| AES-GCM | 0.58 | | 0.46 | |
| Copies in user space | 0.25 | 0.03 | 0.20 | |
| MD5, Reed-Solomon and block checksums | 0.44 | 0.50 | 0.05 | 0.05 |
| Handshakes | 0.07 | | | |
| Tasks, allocation, hand-offs, page faults | 0.75 | 0.53 | 0.27 | 0.19 |
| Total | 4.18 | 3.08 | 2.13 | 1.07 |

The goals allow 3.0 s/GB for ingest and 1.5 for reads. TCP, the files, the cipher and the hashes alone take 3.1
and 1.7. Reads lose the most, because an encrypted shard cannot go from the page cache to the socket by reference.
Kernel TLS with a network card that encrypts would restore that, but the test kernel has no TLS.
