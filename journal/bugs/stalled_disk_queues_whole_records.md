# A stalled disk queued 2,048 whole key records

**Found by** the stress tester, a model.

**Symptom.** One disk stalled while clients changed a key with 240 open uploads. Its node grew past 5 GiB.

**Cause.** The queue of the register writer was bounded by count. Each accept carries the whole record, here 3 MB.

**Fix.** The queue also holds at most 64 MiB of records. The disk refuses further ones as overloaded, and anti-entropy gives it the
changes later.

**Cost.** One semaphore operation per accept.

**Test.** `queued_records_are_bounded_in_bytes`.

**The other bounds.** These are single bursts through one of 12 nodes, at the input limits. The memory table had no row for the documents of
requests, inventories and manifests, and now has.

| Burst | Highest peak of a node |
|---|---|
| 512 GETs, 256 HEADs, 256 parts or 128 Aborts of a key whose 256 open uploads have the largest ASCII headers and tags | 411 MB |
| 128 ListParts of 10,000 parts | 415 MB |
| 128 Completes of that upload, each with a document of 4 MB | 831 MB |
| 256 listings of 1,000 keys of 1,024 bytes, all escaped | 856 MB |
| 128 invalid documents of 4 MB | 561 MB |

A request drops each copy of a record as soon as it has compared it, so it rarely holds all 12. In the burst of 512 GETs, the disks' nodes reached their limit of
unsent replies and dropped some, and 291 GETs [got a retryable 503](large_record_fails_concurrent_reads.md).
