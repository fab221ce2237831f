# Placeholders kept a node refusing the SDK for Rust

- **Found by** the tester of [that fix](short_timeout_clients_starve_boto3.md), a model, before any release. Script: `placeholders_keep_node_refusing`.
- **Symptom.** After one stall of 10 s, a node with idle disks kept refusing small bodies.
- **Cause.** A placeholder held its permit for 2 s, so 32 permits served 16 of them a second. New first attempts waited behind those, were refused, and became placeholders too.
- **Fix.** A placeholder returns its permit at once, and keeps only the grant of its set.
- **Cost.** If permits are the limit, one free permit ends all waiting refusals. The retries that then get none are extended to the whole timeout, as in 0.5.0.
- **Test.** `reservation_for_a_retry_holds_the_grant_of_the_set_but_no_permit` in `crates/admission`.
