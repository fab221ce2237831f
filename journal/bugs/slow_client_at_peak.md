# A client with 10 Mbit/s failed every part at peak, while most permits were free

**Found by:** the load tester, a model.

**Symptom:** All 48 attempts got `RequestTimeout`, with 60 of 384 permits in use.

**Cause:** The minimum rate applied whenever the queue was not empty. At peak it never is, because requests wait for the write delay.

**Fix:** A body only reports its speed. The scheduler evicts one for each request whose set has room and that lacks a permit.

**Cost:** An eviction comes up to 350 ms later.

**Test:** `request_that_waits_for_its_set_evicts_no_body_and_is_no_permit_waiter` in `crates/admission/src/scheduler/tests/shares.rs`.
