# Registers that cannot grow

## Problem

If another program took a disk's last block and the registers outgrew their preallocation, the checkpoint
failed, and so did every replay of the log. With 5 such disks a set served nothing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the replayed registers in the memory table | redb writes when it recovers, and every scan would need to merge two sources |
| Divert a failing checkpoint to memory, without reopening | Its unlogged changes would be visible before they are durable |
| A strictly read-only disk | A restart must store start numbers on its peers and copy their last proposals, so the set would not survive one |
| Start numbers in the log | A disk that cannot catch up takes a new number every second, and would fill its peers' logs |
| **Reopen over a copy-on-write overlay, log every change, and store start numbers as a file name** | Needs no block. The same overlay opens a retired disk read-only |

The log must keep its blocks for this. A truncation freed them for the other program to take, so a
checkpoint now zeroes the log. A batch that would take the log beyond 256 KiB goes straight into a checkpoint,
which leaves the other half of the preallocation to a frozen database. The effect of both on speed was not measured.
