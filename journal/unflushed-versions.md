# Versions whose flush fails

## Problem

A noncurrent version moves from its key's record to its own register, and a full disk refuses new registers. Repair,
lifecycle, `at-risk` and `usage` knew only flushed versions, and the flush dropped its errors. On a full set, 136 of 136
deleted masters were neither expired nor repaired, so the set stayed full.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Exempt flushes from the space check | Registers could fill the file system, and a flush can fail for other reasons |
| Let the key's record write the version's index entry | Two registers would own one index key, and the eviction would delete the other's entry |
| Let each scan read the records with updates | Every page would read all of them |
| **An entry of the key's record that sorts directly before the version's, and overrides it** | Chosen |

The repair queue has one entry for each register, so a key's entry is the union of what its objects lack. That can only
understate redundancy. Repair then rebuilds from all live members, and records holders in the update.

A version's age counted from its flush, because the time in the swap was read before a pause of any length. When a flush
fails, the key's record now stores a time that was read after the swap. That change also gives the new index entries to
records that 0.2.0 left unflushed.
