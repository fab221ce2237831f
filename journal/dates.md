# The date of a replacement

The chosen option was replaced in 0.4.0, because [clients skip objects with future dates](bugs/s5cmd_skips_overwritten_object.md).

## Problem

`LastModified` was the start of the upload by its gateway's clock, but not before the date of the replaced object.

- A gateway that was 14 minutes ahead dated an object into the future, later overwrites inherited that date, and
  `aws s3 sync` skipped a changed file.
- Of two overlapping uploads with equal sizes, the second got the date of the first, and a backup never copied it.

Clients compare whole seconds. A sync from the store needs a later second for each replacement, and a sync to the store
needs a date that is not in the future. Above one write a second, no stored date satisfies both.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Date an object at its publication | A file that changes during its upload then looks older than the object |
| Always add one second | An hour of 100 writes a second dates the key 4 days ahead |
| Delay the answer until the date has been reached | Exact, but a client can overwrite a key only once a second |
| Delay the readers instead | A read-modify-write loop has the same limit |
| Limit the lead, and let dates tie there | `If-Modified-Since` answers 304 for a replaced object |
| **Limit the lead, and show the tied second only once it can no longer be assigned** | Chosen |

`crates/protocol/src/records/key/dates.rs` has the rule. What remains: if a file of unchanged size is modified within the
lead, at most 5 s after a burst of overwrites, a tool that compares only sizes and times skips it.

## Details

- A PutObject reads the set's clock once, as before, and subtracts the monotonic time since its start.
- The time advances inside the swap. A swap that had waited for other writers would otherwise take their dates for wrong.
- The record keeps the date of a deleted object, because an upload that began before that object can complete later.
