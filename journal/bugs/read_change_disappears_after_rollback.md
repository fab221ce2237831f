# An unacknowledged change was read and then disappeared

**Found by:** the operator tester, a model.

**Symptom:** A deletion without a reply reached 8 disks, and a GET got 404. Then 4 of them were rolled back and the other 4 became
unreachable, and a GET got 200.

**Cause:** The second read used the 4 rolled-back disks and the 4 that never had the deletion.

**Why it has no fix:** The first read sees 8 disks with the deletion and 4 silent ones. One of those may have it too, so it may
have been acknowledged, and a read from 8 disks must answer 404. It cannot write to a ninth. The second read sees 8 disks that
are, byte for byte, those of a cluster in which no deletion was sent, and must answer 200 from them. Either read can change only
by needing a ninth disk, which P4 excludes.
