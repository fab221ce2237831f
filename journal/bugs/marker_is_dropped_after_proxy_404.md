# A delete marker was dropped while the remote's proxy answered 404

- **Found by** a tester of the clients, a model. Script: `marker_is_dropped_after_proxy_404`.
- **Symptom.** The marker counted as verified, and the withdrawn master stayed current at the remote.
- **Cause.** Any 404 of HeadObject counted as an absent object, which needs no marker.
- **Fix.** A 404 without `x-amz-request-id` counts only if a GetObject confirms it with `NoSuchKey` or `NoSuchVersion`. That also protects the search for a copy.
- **Cost.** One more request for each absent key, at a remote that sends no request id.
- **Tests.** `test_404_of_a_proxy_drops_no_delete_marker` in `tests/clients/test_replication.py`.
