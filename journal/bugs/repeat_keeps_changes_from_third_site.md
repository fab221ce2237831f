# A repeated version kept a hold from the third site of a chain

- **Found by** the model of replication, before the release. It has no script.
- **Symptom.** A restore and a legal hold were pending together at A. B got both as one new version, which it had no reason to repeat at MinIO. The copy there stayed without the hold.
- **Cause.** A site sends on the changes that it receives, and the attributes of a new version are no change.
- **Fix.** A worker updates the existing copy before it repeats the version.
- **Cost.** A repeat with a pending change makes that change twice.
- **Tests.** `three_sites_keep_their_promises` in `crates/delivery/src/replication/model/`.
