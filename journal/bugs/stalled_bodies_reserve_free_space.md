# Stalled bodies made a part that fitted get 507

- **Found by** the third clients tester, a model, as a lead. The fourth history tester showed the same with the streams of a paused gateway, in `frozen_gateway_causes_507`, which now passes.
- **Symptom.** On disks of 160 MiB, four PutObjects of 400 MiB arrived at 1 kB/s. Another client's part of 64 MiB got 507, which no client retries, and one of 8 MiB got `SlowDown` after 50 s.
- **Cause.** Within 1 GiB of its reserve, a disk counted every announced byte as used.
- **Fix.** A disk answers that it is full only if the shard itself does not fit. Announced bytes only make it wait, and do not count after 20 s without a frame.
- **Failed attempt.** With 4 s, a steady body below 512 KiB/s lost its space to a newer upload. The fixes tester showed that in `steady_part_loses_its_space`.
- **Cost.** When space does run out, the newest upload gets its 507 only once the bodies in flight are stored. A stalled body that resumes can find its space taken.
- **Test.** `stalled_bodies_do_not_reserve_the_free_space`.
