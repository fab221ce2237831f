# A full set on XFS did not start

- **Found by** the disks tester, a model.
- **Symptom.** After another program filled the disks and the nodes restarted, every disk was `failed`, so nothing could be read or deleted.
- **Cause.** An opening creates an empty token file, for which XFS reserves blocks.
- **Fix.** Without space, the token is a link to the label.
- **Tests.** `disks/xfs.rs`, on real XFS.
