# A new call that reused an invocation id was acknowledged and dropped

- **Found by** the tester of known bugs, a model, with scripted requests. It was a documented limit.
- **Symptom.** A second PutObject or deletion with the same id, unnumbered or as attempt 2, got 200 or 204 and had no effect.
- **Cause.** It has the same headers as a retry, which must not be applied.
- **Fix.** Unless the SDK is known to draw random ids, such a request gets the recorded answer only while that is right for a new call too: the key has
  not changed since, or the bucket is in the requested state. Otherwise it gets 500. Ignoring the ids of unknown clients would have applied their retries twice.
- **Cost.** The true retry of an unknown client, or of an SDK with a replaced `User-Agent`, gets 500 after another write of its key. The key record counts its
  current answers from version 4 on.
- **Test.** `reused_id_of_an_unknown_client_gets_its_answer_only_while_nothing_has_changed` in `s3_api/repeats.rs`.
