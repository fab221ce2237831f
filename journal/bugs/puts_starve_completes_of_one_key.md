# PutObjects starved the Completes of their key

- **Found by** the fifth client tester, a model. It was a regression of [another fix](multipart_writers_of_one_key.md).
- **Symptom.** With 120 multipart writers and 30 PutObject writers of one key on one node, 15 uploads completed in 130 s instead of 328. The waiting Completes
  held every permit, so that of another key failed all 3 attempts.
- **Cause.** All Completes together got one round for each pass through the other writers, so their steps timed out.
- **Fix.** Completes and the other changes get alternate rounds, unless several nodes contend for the key. Completes then wait in the secondary pool, as before.
- **Failed attempt.** With alternate rounds for those keys too, 37 Creates of 200 writers failed all 3 attempts.
- **Test.** `deferrable_proposers_get_every_second_round`.
