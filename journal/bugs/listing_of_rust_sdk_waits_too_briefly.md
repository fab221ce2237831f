# A listing of the SDK for Rust waited only 5 s for a set

- **Found by** the tester of the fixes of admission and access, a model, by reading.
- **Cause.** The limit for that SDK's unread bodies applied to every request but a copy.
- **Fix.** It applies only to PUT.
- **Test.** `listing_of_the_sdk_for_rust_waits_longer_than_its_bodies`.
