# 256 interrupted PutObjects blocked their key

- **Found by** the history tester, a model.
- **Symptom.** After two crashes during 128 PutObjects each, the key got 503 on a healthy cluster.
- **Cause.** The uploads of dead requests counted toward the key's limit until a sweep found them idle.
- **Fix.** A PutObject that meets the limit aborts those of the 16 oldest that their gateways do not confirm.
- **Cost.** At the limit, a PutObject on a gateway that is cut off gets 503.
- **Test.** `puts_that_crashes_have_interrupted_do_not_block_their_key` in the simulation's `scheduled/hot_keys.rs`.
