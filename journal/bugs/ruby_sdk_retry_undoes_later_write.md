# The retry of an old SDK for Ruby undoes a later write (only the client can be fixed)

- **Script.** `ruby_sdk_retry_undoes_later_write`
- **Found by** the tester of the clients, a model.
- **Cause.** aws-sdk-core 3.168 sends no invocation id to S3, although the manual listed the SDK's ids as unique. By default it sends no attempt number either, and it signs the retry again.
- **Why Barrow cannot fix it.** The retry has the same bytes as a new call that puts the same body back, which must be applied. Nor can the node know that its response was lost: in the script,
  the relay has acknowledged it. Refusing every body that a key has had recently would fail that new call in all its attempts.
- **What changed.** clients.md names the plugin that sends the id, with which the script's control passes. The first version that has it by default was not determined.
