# A node counted from the time of a confirmation that it read later

- **Found by** a failure of `expiry_ends_the_key_its_urls_and_its_downloads_although_all_clocks_are_behind` on busy cores.
- **Symptom.** With all clocks 50 s behind, a key outlived its expiry by over a second on one node.
- **Cause.** The register has the time of the confirmation, and only the members know the time since. A node asked them at most every 10 s, so it could lag by that much until its next poll.
  In a scheduled simulation it lagged by 6 s. The failed run left no trace that proves this to be its cause.
- **Fix.** A node asks the members whenever it finds a new confirmation.
- **What remains.** If the confirming node is no member of the set, the first member to read the register can be up to a minute late. Periods then end that much later. A key outlives
  its expiry only if the clocks are behind as well.
- **Test.** `node_that_reads_a_confirmation_late_counts_the_time_since`. The failed test is unchanged.
