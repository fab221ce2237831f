# Unavailable masters starved the repair of other objects

**Found** by the core tester, a model.

**Symptom.** Beside 8 masters with 7 live holders, an object with 8 was not repaired in 400 s.

**Cause.** Objects with the fewest holders came first, also below 8. Each tried all of its parts until the round ended, and was due again in time for the next.

**Fix.** A disk has two lanes, each with its own rounds and permits. An object moves to the retry lane at its first failed part, or at once
if it has fewer than 8 sources, and returns when an attempt has no failure. Sorting such objects last would have starved them instead, behind a rebuild of days.
The retry lane takes the objects with 8 sources first, and otherwise the one that has waited longest. A retry starts at a random part and ends after 16
failures in a row.

**Cost.** Up to twice as many rebuilds at a time while both lanes have work.

**Test.** `unavailable_objects_do_not_delay_the_repair_of_a_readable_one` in `scheduled/repair_order.rs`.
