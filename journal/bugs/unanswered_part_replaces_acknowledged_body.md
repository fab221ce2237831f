# A part whose answer is lost replaces the acknowledged body

**Found by** an earlier safety tester, and reproduced by the operator tester, both models.

**How it shows.** A client sends a second body, waits 1 s, and closes its connection without reading the 200. Complete with the
first ETag gets `InvalidPart`.

**Why no fix is possible.** A client that reads the 200 and one that loses it can send the same bytes. For the first, the second
body is the last acknowledged one, and Complete must refuse the first ETag. So it must for both. A 500 follows the same rule: a
gateway that misses the replies to its markers leaves the same files as one that received them.

The client sends either body again, or takes the ETag from ListParts.

**Test.** The simulation's `check_interrupted_parts` requires that one of the two bodies stays usable.
