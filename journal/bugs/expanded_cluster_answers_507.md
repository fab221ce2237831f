# New keys got 507 beside an empty set

- **Found by** the safety tester, a model.
- **Symptom.** Once a full home had used a quarter of its reserve, each of its new keys got 507, although an added set was empty.
- **Cause.** The home must store the key's forward, and refused that like any optional register.
- **Fix.** Forwards may use the reserve down to 5/16. Every optional change stops at 3/4, so only Completes, deletions and forwards use the range between.
- **Not fixed.** Below 5/16 such a key still gets 507. Each forward takes space, so any threshold only moves that point.
  A home that answers 404 by itself must store which of its keys are forwarded. That is an arbitrary set of names, so finite space forces a refusal.
- **Failed attempt.** Forwards were never refused by the gateway. With 848 KiB of a 2 MiB reserve left, the disks then refused the 2,231st key instead of the
  761st, and the Complete of an open upload got 507 instead of 200.
- **Not attempted.** One record on the home could forward all of its unwritten keys. Every 404 and every first write would have to read it, atomically with the key's
  register, and would then depend on a second set. Without any record, two sets could own a key. A refusal loses no data, and a mistake in that protocol would.
- **Cost.** Forwards can leave a full set only 1/16 of its reserve for manifests.
- **Test.** `new_keys_leave_a_home_that_has_used_half_of_its_reserve` in `placement.rs`. The script passed 5 of 5 runs without the fix too.
