# Complete answers 200 although a holder was emptied before the answer

**Found by** the simulation, and reproduced by the operator tester, a model.

**How it shows.** 9 disks hold a master, and one reply of the publishing round is late. HEAD already shows the object when a holder is
emptied. Complete then answers 200, and 8 shards exist.

**Why no fix is possible.** A gateway answers after finitely many replies. Empty a disk just after its last one: the gateway receives the
same messages as without that loss, and must answer the same. A further check only moves that moment. An error would be wrong too,
because the object is published. [holders.md](../holders.md#the-remaining-interval) has the argument for the record, and the attempts.

It is one loss after a publication on 9 disks. The object is readable, status does not count the disk, and repair rebuilds it.

**Test.** `status_shows_a_holder_that_was_rolled_back_during_the_publication` checks status.
