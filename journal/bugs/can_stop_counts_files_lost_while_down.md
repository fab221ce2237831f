# `can-stop` counted files that a disk had lost while it was down

**Found** by the simulation, which then excused it, and reproduced by the tester of known bugs, a model.

**Symptom.** Two disks lost the files of 20 objects while down. 22 s after their start, `can-stop` approved 3 other nodes, and the objects got 503.

**Cause.** To keep rolling restarts short, a disk counted as a holder 15 s into its first inventory pass.

**Fix.** That shortcut is deleted. No report counts a disk before its first pass has ended, for objects or for open uploads. Nothing that a
disk stores can prove that nobody has changed its files while it was closed.

**Cost.** A rolling restart of full disks proceeds by about 3 nodes per pass, which takes minutes. The first pass therefore never rests for
clients. After a power failure, `BarrowObjectsAtRisk` fires until 9 disks of each set have finished.

**Tests.** `no_report_counts_a_file_that_was_truncated_while_its_node_was_down` in `scheduled/holder_counts.rs`. The simulation has lost
its excuse. The cluster test that required the early count now requires the opposite.
