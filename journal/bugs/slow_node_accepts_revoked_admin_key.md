# A node with slow peers accepted a revoked admin key

- **Script.** `slow_node_accepts_revoked_admin_key`
- **Found by** the tester of studio administration, a model.
- **Symptom.** A node that had been down during a revocation, and whose peers took 0.6 s to reply, named open uploads to the revoked key for 7 s.
- **Cause.** Diagnostic calls waited 500 ms for the revocations, and took that timeout for "no set can tell".
- **Fix.** `status`, `can-stop` and `uploads` wait until the read has succeeded or failed. Waiting only for the first read after a start would have missed a node whose first read fails.
- **What remains.** The node report, the layout, the traffic, the digests of the cluster secret and injected faults keep the timeout, because commands use them as probes. They show no name of a bucket, object or key.
- **Cost.** While over 4 disks of every set hang, those three calls take up to 10 s longer.
- **Test.** `node_with_an_old_file_waits_for_slow_peers_before_it_names_uploads`.
