# A reset dropped the waiting events

- **Found by** a tester of the leads, a model. Script: `reset_drops_waiting_events`.
- **Symptom.** 10 of 10 salvaged masters were never announced, and status exited with 0.
- **Cause.** A reset imported only versions.
- **Fix.** After the versions, it lists the queues in the old disks' index and imports each key's events with their
  sequencers. A list of keys with versions would have missed the deleted ones. One `EventsCollapsed` for each key was
  the first idea, but a pipeline may ignore that event.
- **Cost.** One more swap for each such key. An event can announce an object that is still lost.
- **Tests.** `test_reset_of_a_set_keeps_its_waiting_events` in `tests/clients/test_events.py`.
