# `repair --wait` and `scrub --wait` never ended beside a stalled disk

- **Found by** the operator tester, a model.
- **Symptom.** Neither command had ended after 140 s.
- **Cause.** A stalled disk accepts the request in memory, and reports the work as running.
- **Fix.** The commands do not wait for a disk that is stalled or whose worker keeps failing. The tester of this fix, a model, found that they also waited for a read-only disk and for a failing catch-up. Their exit status is then not 0.
- **Tests.** `waiting_commands_end_with_a_stalled_disk_and_scrub_names_it` in `scrub_control.rs`.
