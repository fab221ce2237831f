# Probing a device

## Problem

The check of a disk was a `readdir` and a `statvfs`, which the kernel answers from memory. With five
loop devices of an idle set truncated to zero, status exited 0 for the whole run of 120 s. It did the
same with `tmp/` unwritable on four disks, although every PUT failed. Scrub had the same flaw: it
verified the page cache.

## Options

The costs are estimates at 8 ms per access. No hard disk was available.

| Option | Cost on a busy disk | Verdict |
|---|---|---|
| Count the errors of real operations | None | Finds nothing on an idle disk |
| A direct read every 4 s | 0.2% | Misses every disk that cannot write |
| A whole commit of one block every 4 s | About 1%, and two journal commits | Finds both, but a busy disk proves that path anyway |
| **The read always; the commit unless a shard was written and no job failed** | 0.2% | Chosen |

A failed write probe does not close the disk. Five disks with an unwritable directory would then make
a set unreadable, and status would call its objects lost.

A hang needs its own timeout. The scheduler calls a disk stalled only if no job finishes, and the
cached checks kept finishing. Probes overlap, so that one straggler is not a hang.

## Results

One run each, on ext4 loop devices of an idle set.

| Fault | Status names it after |
|---|---|
| Five devices fail every request | 4 s |
| `tmp/`, `uploads/` or the directories in it immutable | 2.8 s |
| `mount -o remount,abort` | 2.8 s |
| `fsfreeze` | 9.5 s |

## The rules in 0.2.0

| Probe | Steps | If it fails |
|---|---|---|
| Read | Read the label with `O_DIRECT` | The disk is no live holder. After an error it is `failed` |
| Write | Stage one block, read it back and rename it to `uploads/probe`; create a directory in some of `uploads/<xx>`. Skipped while shards are written without errors | Status is `degraded`. The disk still serves reads |
