# The first label of a disk had an outdated cluster version

- **Found by** simulation seed 910153 on defff8e.
- **Symptom.** After a power failure of all nodes, one started with write version 2, although it had used 3. No request got a wrong answer.
- **Cause.** A blank disk wrote the version of its opening into its first label, even if that had risen during its catch-up. The update followed up to 1 s later.
- **Fix.** The first label gets the node's current version.
- **Test.** `first_label_has_a_version_that_has_risen_during_the_catch_up` in `testing/simulation/src/scheduled/upgrade.rs`.
