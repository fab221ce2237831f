# Large bodies hid a part whose deadline was near

- **Found by** a tester of the fixes of 0.6.0, a model, by reading. It has no script, and was not seen on a running cluster.
- **Symptom.** In the queue's test, a part with 1 s left waited for 6 s behind 40 bodies above 1 GiB whose deadlines were near too.
- **Cause.** The queue tries 32 bodies. [Large ones](large_bodies_starve_admitted_parts.md) keep their position among the urgent ones, but cannot start at the longer delay that a smaller one can.
- **Fix.** Those large bodies do not count toward the 32.
- **Test.** `large_bodies_with_near_deadlines_do_not_hide_a_smaller_one_behind_them` in `crates/admission`.
