# A confirmation of the clocks revived an expired key

- **Script.** `confirmation_revives_expired_key`
- **Found by** the tester of the operator's tools, a model.
- **Cause.** The counted time was ahead, after a format or a confirmation under wrong clocks. `confirm-clock` moved it back, while the key kept the count of its creation, so its age fell.
- **Fix.** The clock record sums up these setbacks, in a field of cluster version 6. A key stores the count plus that sum, which never falls. Earlier keys have the sum 0.
  A creation takes the latest count of all sets, so a confirmation gives every set the greatest setback.
- **Rejected.** Refusing keys whose creation is in the count's future: they work again once the count reaches it. Applying the last setback to all keys up to the old count: after an
  error of a year, every new key would expire at once for a year. Raising the other sets' setbacks in a second step: a node could keep the record between the two for a minute.
- **Cost.** The command waits up to 1 s longer for a set that is down. A confirmation before the write version is 6 records nothing.
- **Test.** `confirmation_that_moves_a_count_back_revives_no_key`.
