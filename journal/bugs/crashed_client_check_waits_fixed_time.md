# The simulation's check of a crashed client waited a fixed time

**Found** by seeds 7002937 and 7004495 of 9a80edb, and diagnosed by a tester, a model.

**Symptom.** "A client's crash has left 2 shards of a part", without any defect.

**Cause.** The check counted shards 1 s after the crash. With slow fsyncs, the gateway's commit took 1.7 s.

**Fix.** It now also waits until no disk has a stream of that upload, and fails if that takes 10 s. It does not wait for the count itself,
which would let backfill hide a part that was left with 8 shards.

**Test.** Both seeds pass on the product's code of 9a80edb with this check.
