# Unread responses stayed in memory outside every pool

**Found by** the stress tester, a model.

**Symptom.** Clients requested a listing of 3 MB and stopped reading. At 1,724 connections the node had 5.3 GiB.

**Cause.** The permit belonged to the response's body. hyper takes a document as one frame, and drops the body before it has written a byte.

**Fix.** Documents from 16 KiB share 256 MiB until their last byte is written. A request waits for that memory with its permit, and
closes the oldest connection that has held a document for 5 s. Attaching the permit to the bytes, as the report proposed, was rejected: 128
such clients would block every HEAD and Create.

**Cost.** A client that reads a large listing slowly can lose its connection while the memory is exhausted.

**Test.** `only_the_oldest_unread_document_makes_room_for_another`.
