# A restart during the upgrade from 0.1.0 converted disks early

**Found by** the operator tester, a model.

**Symptom.** The new package was installed, and one node restarted before the planned outage. It converted its disks, so 0.1.0 refused
them. It reached no peer, and was the only node that the new `barrow admin status` could ask, so status reported every object
with 0 holders.

**Cause.** A node opened its disks without knowing which release its peers run.

**Fix.** A node that finds a label of 0.1.0 first sends each peer a hello of that release. If one answers in it, the node exits with an
error that names the peer, and changes no file.

**Cost.** Every start reads the labels once more, and waits up to 2 s for a stalled disk.

**Test.** `first_release_refuses_newer_peers_and_migrated_disks`, with the program of 0.1.0.
