# Splitting `Store` by role

## Problem

`Store` had 154 methods in 43 `impl` blocks. Counting method calls as well as imports, 16 of its 17
modules formed one cycle. Every handler received the whole `Store`, one disk's state was in seven
containers that were indexed by disk, and a key's set was computed from its hash at 17 places. A key
that lives on another set than its hash selects would have compiled and talked to the wrong disks.

## Decision

Six crates, so that the compiler enforces the direction: `protocol`, `set_client`, `replica`,
`gateway`, `maintenance` and `node`. The code was moved item by item with a script, and only the
seams were written anew. That let the move be repeated on each new commit of the safety fixes, which
changed about 5,000 lines of `store` at the same time.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a message's handler is declared | `DiskHandler<Message>` on the role, and one routing table in `node` | `execute` on the message, as before: `protocol` would depend on every role. One enum of all messages: replies would lose their types |
| How a replica reports damage | A `RepairListener` trait | A channel. `admin verify` followed by `admin status` relies on the check being queued before the reply |
| Lifetime of a disk's state | One `Replica` per opening | Per process, as before for half of it. A reopened disk inherited its predecessor's backlog and subscriptions, and each user had to detect that |
| Workers | Each loop reports its runs to a named handle | A `Worker` trait with one step, as Garage has. The loops wake on different events and keep state on their stacks, so the trait would have added a struct each and shared only the bookkeeping |
| Addressing | Set and member in every envelope | The disk's index on its node, which says nothing about what the sender believes |

## One implementation each

- **Rebuilds.** Complete took a lock on the first target's node, repair claimed shards, and backfill
  did neither. All three now claim each shard from its disk (`rebuild_missing_shards`). Complete
  therefore decodes on its gateway, which sends one more shard over the network, and two Completes
  of one upload divide the parts between them.
- **Choosing holders** is `choose_holders`, **electing a coordinator** is `is_coordinator`, and the
  stall threshold is `STALL_THRESHOLD`.
- `write/wakers.rs` is gone. Its gain had been within the noise twice (`cpu.md`).

## The types of a disk

`DiskReport`, `DiskError` and `Inventory` were first left in `disk`, next to the code that fills them. Every edit of the I/O
scheduler then rebuilt `protocol` and all roles. They are now in `disk_types`, so `protocol`, `set_client` and `gateway` cannot reach a disk's I/O.
`types` was no option: it would have needed `consensus`, and an edit there rebuilds even more.

## Left as it was

`bench` uses
`testing/testkit` for its local clusters, because `barrow bench scenario` and `barrow demo` are
documented commands of the one binary.

## Cycles between modules

Shared state moved to a `state` module, and the items that two modules both needed moved down. In
`disk`, opening, uploads, temporary files, activity and the write meter all implement `Disk` and use its
fields. They became its submodules, so their cycle with it remains inside one top-level module. The
compiler does not check the direction between modules, only between crates.

## Speed

1806e60 against 8b28ef5, in 3 alternating runs on a noisy machine. No master failed.

| Profile, MB/s | Before | After |
|---|---|---|
| `cpu` ingest | 1,466, 3,265, 3,450 | 3,589, 3,396, 1,915 |
| `cpu` read, median | 9,512 | 9,395 |
| `degraded-peak` | 385, 386, 374 | 385, 383, 382 |
