# A drain kept a target that was too small

- **Found by** a tester, a model. Script: `drain_keeps_a_full_target`.
- **Symptom.** The target alternated between `failed` and `receiving`, although a large spare was ready.
- **Cause.** Each new attempt reported `receiving`, which restarted the mover's timer.
- **Fix.** A full target yields at once to a spare with room for the data and its reserve. A failed one stays failed until its copy advances.
- **Test.** `full_target_yields_at_once_to_a_spare_with_room_for_the_data_and_the_reserve`.
