# A set with 820,000 open uploads did not serve after a restart

**Found by** the tester who checked recorded histories, a model.

**Symptom.** After all nodes restarted, every disk stayed `catching_up`, and every request got 503.

**Cause.** Catch-up asked its peers for all open uploads in one reply, which exceeded the message limit of 32 MiB.

**Fix.** From cluster version 4 it asks for pages, with the call `catch_up.scan_open_uploads`.

**Test.** `catch_up_lists_the_open_uploads_in_pages` in the simulation, which shrinks the pages and loses every call for the whole list.
