# New keys got 507 beside an empty set

- **Found by** the safety tester, a model.
- **Symptom.** Once a full home had used a quarter of its reserve, each of its new keys got 507, although an added set was empty.
- **Cause.** The home must store the key's forward, and refused that like any optional register.
- **Fix.** Forwards may use the reserve down to 5/16. Every optional change stops at 3/4, so only Completes, deletions and forwards use the range between.
- **Not fixed.** Below 5/16 such a key still gets 507. Without a forward on its home, a reader would answer 404, and two sets could own the key.
  Using the last quarter would keep the set from deleting, which is its only way to regain space.
- **Cost.** Forwards can leave a full set only 1/16 of its reserve for manifests.
- **Test.** `new_keys_leave_a_home_that_has_used_half_of_its_reserve` in `placement.rs`. The script passed 5 of 5 runs without the fix too.
