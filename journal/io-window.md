# The I/O window is a time

## Problem

A disk ran up to 4 MiB of transfers at once, at any speed. A write of the registers above 16 KiB waits in the device for all of them: 2 s at 2 MB/s, and 10 s at 400 kB/s.

- With 16 writers on 2 versioned keys of a saturated set of 2 MB/s disks, a Complete took 26 s at the median, against a target of 2 s.
- `slow_copy_and_completion_publish_nothing_after_the_revocation` failed once with "8 usable disks".

**The cause of that failure is confirmed, and our guess was half wrong.** We suspected the hints, but a copy of the test's steps did not fail in 3 runs. It needs one more event: a disk that ends its
catch-up *after* the copy has begun. Every disk then writes a checkpoint, and its next append to the register log was padded with zeros to 32 KiB, although the file had those zeros already.
That write waited behind the copy's reads, and the call timed out after 10 s. With two of the three disks returning 0.5 s late, the old build failed in 2 of 3 runs, once with the same
message, and took 2.9 s in the third. The new build had no request above 1 s in 3 runs.

## Changes

1. The register log is padded only when the file grows. That also saves a third of the bytes that a hot key writes.
2. On a device that does not seek, the running transfers may take its latency plus 60 ms, at its measured rate. The old size remains as the upper limit.

| Option for the window | Why not |
|---|---|
| The rate times a fixed time | With a higher latency, a smaller window lowers the rate, which shrinks the window again |
| The lowest recent latency, without draining | At saturation every latency includes the window, so the window would grow back |
| The same on hard disks | Their drive reorders 32 small reads, and the pacer already limits their writes |
| Counting a transfer as the first once the others are overdue | Built first. After a slowdown it measured the old queue as latency, and left 650 ms of work instead of 130 |
| Calling a transfer overdue at twice its expected time | Built first. With 5% of stragglers it left the disk idle for 2% of the time |

## Results

`hot_versioned_keys.py`, single runs on a busy machine. The two changes were not measured apart.

| Complete: median and slowest | Before | After | Target |
|---|---|---|---|
| Beside saturating uploads | 26 s and over 100 s | 0.29 and 3.5 s; 0.24 and 2.7 s | 2 and 10 s |
| Without them | 3.0 and 11 s | 2.4 and 6.8 s | |

The loaded case is now the quicker one, because each part waits 9 s in the set's queue, so fewer writers contend at once.

## What remains

- The window cannot follow a sudden slowdown before two transfers have ended, and never has less than one transfer, which may be an extent of 4 MiB.
- In the scheduler's model, a disk of 2 MB/s keeps 99% of its rate with a latency of up to 500 ms, and 80% with 1 s.
- A hot key still logs its whole register for each step, about 9 KiB, so without other load it is limited by the 2 MB/s.

## Changed tests

The model of `io/tests/mod.rs` now marks its disk as one that does not seek, and wakes at the scheduler's timers. Its earlier tests keep their workloads and limits.
