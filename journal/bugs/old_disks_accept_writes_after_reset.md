# Returned old disks serve while every informed node is down

**Found by:** the operator tester, a model.

**Symptom:** After a reset, 9 old disks returned to their positions while the other 3 nodes were down. They served an old body,
and acknowledged a write that the successor never saw.

**Cause:** Only the labels of later disks record a retirement.

**Why it has no fix:** Compare two histories. In the first, all 12 nodes lose power, and 9 start again. In the second, the 9 disks
are removed during that outage, the set is reset and used, and they are put back before their nodes start. A node stores nothing
outside its disks, and a reset cannot write to absent ones. The 9 nodes therefore have the same files and receive the same
messages in both. They must serve in the first, because a set reads with 8 disks and writes with 9, so they serve in the second.

Waiting for all 12 after a start would give up that promise. A state file on the system disk would only move the case to whole
machines that return. The runbook forbids mounting an old disk at its position.
