# A disk of a forgotten generation retires the current ones

**Found by:** the operator tester, a model.

**Symptom:** All 12 disks were replaced before each of two resets, the first under clocks that were 10 minutes ahead. One disk of
the first successor then returned to its position, and the set answered 503 until it was removed and all nodes were restarted.

**Cause:** The second reset knew nothing of the first, so only the clock ordered their generations.

**Why it has no fix:** Call the successors A and B. Each was created from empty disks, so its files depend only on the clocks and
random numbers of its own reset. With wrong clocks, the orders A, B and B, A leave the same files. With 1 disk of A and 11 of B,
serving B is therefore right in one order and stale in the other, and only 503 is right in both. Correct clocks during a reset
prevent the case.

The 503 cannot end with the removal of A's disk either. In the order B, A, the nodes would then serve data that they know to be stale.
A format from empty disks has the same inputs as such a reset, so the proof covers it too.

**Test:** `later_reset_outranks_a_forgotten_generation_with_any_clock` is expected to fail.
