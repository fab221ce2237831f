# Changing certificates and the cluster secret

## The problem

In an operator's trial of 0.1.0, a rolling change of the cluster secret failed a PUT after each of
restarts 4 to 8 of 12. A changed host needed `openssl` commands. A node started silently with an expired
certificate, and `cluster check` accepted files with which the next restart failed. We had added checks
to that command one by one, and it still missed the audit file, the listen address and the ports.

## Two secrets

Only the chosen option was built, so the others have no measurements.

| Option | Why not, or why |
|---|---|
| Sign with one secret and accept two | Three rounds over all nodes: accept, sign, drop |
| A second configuration key | Two files must arrive together, and `cluster.toml` changes twice per rotation |
| One secret per line | `openssl rand -base64 64` prints two lines, which 0.1.0 took as one secret |
| Distribute the new secret between the nodes | Nodes cannot write `/etc`, and whoever has the leaked secret would get the new one |
| One file with an empty line between two secrets, and the server proves both | Chosen. Any two nodes that share a secret connect, so there are two rounds, each in any order. It costs 32 bytes per handshake |

Two things derive from the secret: the handshake, and the keyed digest with which nodes compare their
access keys. That digest now exists per secret, or status would report different keys during each rotation.

A leaked secret is not gone while its connections are open, but closing them at the reload would fail
calls. So a client replaces each connection that does not have its newest secret, and lets pending calls
finish on the old one. The server closes what remains 2 minutes after the removal.

We rotated the secret and renewed all certificates of 12 nodes during a benchmark of 200 s with one
attempt per request, which continued past those 2 minutes. Disks were limited to 1 MB/s, so that streams
were open throughout. All 116 masters verified, with 1.000 attempts per part.

## The authority

Renewal keeps the name and the key, so old and new files verify each other's certificates and 400 clients
need no particular order. `openssl verify -x509_strict` accepted all four combinations, starting from the
files of 0.1.0. Cross-signing would give that property to a new key too, but those authorities have a path
length of 0, and a leaked key must not sign anything. A new key therefore takes three rounds.

## One validation

`prepare_node` has the steps of a start that can fail, and the check and each reload call it. The
exception is the disks' labels, which a node reads in the background so that a stalled disk cannot delay
its start. Both sides compare them with `get_start_map` and `find_conflict`.

A reload is not all or nothing, because an expired certificate would then block the removal of an access key.

## The record layer

TLS 1.2 has no key update, and our writer failed at the 2^24 records that rustls allows an AES-GCM key.
Preferring ChaCha20, which has no such limit, would not help clients that lack it, and rustls does not
renegotiate. So the S3 server sends `Connection: close` after 2^16 records, and the last response may
exceed the limit, which RFC 9325 only recommends. The largest object is about 2^42 blocks, which gives an
attacker an advantage near 2^-45 in distinguishing the stream from random bytes.

A TLS 1.3 record of another outer type is now an `unexpected_message`, and the peer's fatal alert ends writing.
