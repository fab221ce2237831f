# Clocks that NTP slewed ended a retention early

- **Found by** the fourth operator tester, a model, with an emulated slew of 1 part in 12.
- **Symptom.** A COMPLIANCE retention of 240 s ended 18 s early.
- **Cause.** The counted time used `CLOCK_MONOTONIC`, which Linux slews together with the wall clock. So did the idle time of uploads.
- **Fix.** Both use a `Stopwatch`, which never exceeds `CLOCK_MONOTONIC_RAW`. It follows NTP by up to 0.05% downward. The counted time never goes back, so with the raw
  clock alone it would follow the fastest oscillator of its set and gain seconds a day.
- **Not changed.** A GET renews its lease several times within the lease and the grace period, which absorbs a slew.
- **Cost.** A legitimate slew forward now delays the end of periods like a jump does, until the counted time regains it or `confirm-clock` runs.
- **Test.** `slew_of_all_clocks_ends_no_period_early` in the simulation.
