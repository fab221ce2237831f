# Clients with a short timeout starved boto3

- **Found by** a tester of 0.5.0, a model. Script: `short_timeout_clients_starve_boto3`.
- **Symptom.** Beside 30 masters of the SDK for Rust, 8 to 10 of 25 newer ones of boto3 failed without a single part, at 44 s of backlog and without a fault.
- **Cause.** The planner served the oldest uploads at whatever rate their timeouts required, and gave up the rest.
- **Fix.** Clients with the full timeout get their equal share first. A refused first attempt of the SDK for Rust keeps its turn in the queue. [short-timeouts.md](../short-timeouts.md) has the options, and what remains.
- **Cost.** At a peak of which they are a large part, most parts of the SDKs for Rust and C++ need a second attempt.
- **Tests.** `clients_with_short_timeouts_cause_no_refusal_of_others_and_survive_a_peak` in `crates/admission`, and `first_refusal_of_the_rust_sdk_keeps_its_turn_and_ends_with_it` and `sdk_for_rust_waits_as_long_as_boto3` in `s3_api/limits.rs`.
