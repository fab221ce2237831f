# A clock offset of 2 s failed the writers of a hot key

- **Found by** the record tester, a model.
- **Symptom.** Of 302 calls by 200 writers of one key, 35 were [refused as stale](delayed_write_undoes_later_write.md) in all 3 attempts.
- **Cause.** A retry is accepted only while the key remembers its refusal, and the key kept 64.
- **Fix.** It keeps 1,024, as many as answers. Removing a refusal once its retry is applied would save space, but would refuse the third attempt of a DeleteObjects.
- **Cost.** The record of such a key grows by up to 50 kB for 45 minutes.
- **Tests.** `retry_of_each_of_many_refused_writers_is_accepted` in `key/signing_order.rs`.
