# After a failed merge, another reset loses the key's later writes

- **Found by** a fix tester, a model.
- **Symptom.** After the reset and a salvage, GET returned a deleted object, and the last write was `superseded` with exit status 0.
- **Cause.** The overlooked set's record stays an owner. The next reset of the home forwards the key to it before it restores the home's own record.
- **Fix.** Not attempted. Keep the old disks of such a reset.
- **Test.** Only the tester's script of this name.
