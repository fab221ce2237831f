# Keys stayed forwarded after a bulk deletion

- **Found by** the fourth history tester, and by the versions tester (`bulk_deletion_leaves_keys_forwarded`), both models.
- **Symptom.** After the deletion of thousands of masters, up to half of their keys could not be written while their former set was down.
- **Cause.** A node returned 8 keys at a time, in batches, and dropped all beyond 1,024 that arrived meanwhile.
- **Fix.** One queue per node holds 32,768 keys. Each return starts 1 s after its deletion, up to 256 at a time.
- **Test.** `keys_that_are_emptied_in_bulk_all_return_to_their_home` in the simulation's `scheduled/placement.rs`.
