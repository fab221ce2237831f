# Changing stored formats

## Problem

In 0.1.0 a reader accepted exactly one version of each record, and peers exactly one protocol
version. A review raised the versions as an experiment and found three ways to lose data:

- Trim encoded a decoded manifest again to get its hash, and so deleted the live manifest.
- Scrub compared a footer with a fresh encoding, and so marked every older shard corrupt.
- redb reports another file format as corruption, so all 12 databases of a set were set aside.

The common cause of the first two is the assumption that decoding and encoding gives the same bytes.

## Options

None of these was timed. They differ in what can go wrong, and no option is on the data path.

| Question | Chosen | Rejected |
|---|---|---|
| When to convert | On each read, in memory | Rewriting at the upgrade. A manifest is named by its hash, which the register holds, and a full disk has millions of footers |
| Size of a shard file | Any size that a footer of up to 512 bytes gives | The exact size. It depends on the footer's version, which only a read of the file shows |
| Version of index summaries | After the prefix `80 00`, a varint that postcard never writes | A plain version byte. 0.1.0 wrote none, and its first byte can have any value |
| Another redb format | Both commit slots of the header name the same other version | redb's own errors. It reports a newer format as corruption, and one flipped bit (3 to 2) as an old format, which would keep a disk from repairing itself |
| Where the write version is stored | In every label | In a register. An old program must refuse the disk before it opens anything, and without a quorum |
| How it rises | In two steps: all labels require it, then nodes write it | In one step. A node could report the new version, be rolled back, and open a disk that has new records |
| Which version a writer encodes | The oldest that holds the record | The node's write version. Nodes learn of it at different times, so a late one would drop the fields that an early one has set |
| From 0.1.0 | Stop all nodes | Rolling. It would keep protocol 1, which has no checksums on control messages |

## Limits

No release has two cluster versions yet. `rolling_upgrade.rs` runs the real stores, transport and
labels with a pretended version 3 that changes no format. No golden test fixes the encoding of
messages, so only review keeps a released message from changing.
