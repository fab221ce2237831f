# A listing of long keys got 503 on nodes with 120 disks

**Found by** the stress tester, a model.

**Symptom.** A healthy cluster of 3 nodes answered every listing of 1,000 directories with keys of 1,024 bytes with "set 0 has 4
usable disks".

**Cause.** One reply carries the scans of all disks of a node, and a scan was bounded only in rows. The reply exceeded the limit of 32 MiB.

**Fix.** The scans of one reply share 8 MiB. A scan that reaches its share ends early, and the listing continues it in another round.

**Test.** `listing_of_long_keys_fits_the_replies_of_dense_nodes`.
