# A node with an old file dropped the events of a deleted bucket

- **Found by** the tester of the last fixes, a model, by reading and before any release. It has no script.
- **Symptom.** A webhook was down while its bucket was emptied and deleted. Its events were dropped once an attempt reached a node whose file lacked the webhook.
- **Cause.** Those events end when the webhook leaves the configuration, and a delegate decided that by its own file.
- **Fix.** A delegate drops them only if the node that has asked it lacks the webhook too. A coordinator with an old file still does, as in 0.5.0.
- **Test.** `test_node_without_the_webhook_drops_no_event_of_a_deleted_bucket`.
