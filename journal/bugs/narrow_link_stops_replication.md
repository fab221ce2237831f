# Replication collapsed on a narrow link

- **Found by** a tester of the clients, a model. Script: `narrow_link_stops_replication`.
- **Symptom.** Over 40 Mbit/s, the remote had 5 MiB of two masters after 257 s and 1,227 MiB on the wire.
- **Cause.** Each of 128 parts got under 128 KiB/s, so the remote cancelled it for a waiting one. The sender took that
  for a failed node, and began each attempt with 96 parts for each key again. The parts of an ended attempt kept
  running.
- **Fix.** Each node has a [congestion window](../replication-window.md) for each remote. `RequestTimeout` counts as
  throttling. A part ends once no caller has polled it for 4 s.
- **Cost.** The script now takes 156 s and 711 MiB for 640 MiB. With `transfers_per_node = 8`, 0.5.0 took 136 s and 644
  MiB.
- **Tests.** `test_window_shrinks_until_the_remote_cancels_no_body` in `tests/clients/test_faulty_targets.py`, and the
  unit test of `window.rs`.
