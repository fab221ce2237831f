# A paused gateway loses its GET of an overwritten object (open)

- **Found by** the third history tester, a model, by reading. The fourth reproduced it with a pause of 52 s.
- **Symptom.** An object is overwritten during a GET, and no lease of its gateway arrives for longer than the lease and the grace period. The response ends before its declared length. No byte is wrong.
- **Cause.** The disks delete the old object's files.
- **Why no fix is possible.** The disks receive the same messages from a gateway that is paused or cut off as from one that is gone for good. For the latter they must delete the
  garbage after some time, and a pause can be longer than any such time. `read.lease_duration` moves that point, and keeps the garbage of every recently read object for as long.
- **Test.** `download_survives_an_overwrite_while_none_of_its_leases_arrives` in the simulation's `scheduled/reads.rs` is expected to fail.
