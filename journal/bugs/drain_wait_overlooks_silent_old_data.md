# `drain --wait` released a silent disk with old data

- **Found by** the developer of the search for old disks, by reading.
- **Symptom.** The command said to switch off a survivor of a reset that did not answer.
- **Cause.** It looked only at the old data that the search had found, and not at the silent disks.
- **Fix.** It says to keep a silent disk of a set that was reset. One that is given up passes only once the set's other old data is erased.
- **Test.** `drained_survivor_of_a_reset_is_not_released`.
