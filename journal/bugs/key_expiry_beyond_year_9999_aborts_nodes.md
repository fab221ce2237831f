# An expiry after the year 9999 aborted nodes

- **Script.** `key_expiry_beyond_year_9999_aborts_nodes`
- **Found by** a review of the code, and reproduced by a tester. Both were models.
- **Symptom.** With all clocks in the year 9950, `create-key --expires 100y` aborted a node. After their correction, so did every `list-keys`.
- **Cause.** humantime fails to format a later year, and `to_string` then panics. The dates of copies and of a salvage index had the same defect.
- **Fix.** `Timestamp::to_system_time`, through which every stored time passes on its way to a formatter, saturates at the end of 9999.
- **Cost.** None.
- **Test.** `key_that_expires_after_the_year_9999_can_be_described`.
