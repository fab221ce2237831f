# A stalled disk queued 2,048 whole key records

**Found by** the stress tester, a model.

**Symptom.** One disk stalled while clients changed a key with 240 open uploads. Its node grew past 5 GiB.

**Cause.** The queue of the register writer was bounded by count. Each accept carries the whole record, here 3 MB.

**Fix.** The queue also holds at most 64 MiB of records. The disk refuses further ones as overloaded, and anti-entropy gives it the
changes later.

**Cost.** One semaphore operation per accept.

**Test.** `queued_records_are_bounded_in_bytes`.
