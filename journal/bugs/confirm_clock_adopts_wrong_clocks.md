# `confirm-clock` with the true time ended a retention early

- **Found by** the fourth operator tester, a model.
- **Symptom.** All clocks were 290 s ahead. After the command, a version with 277 s of retention left was deleted.
- **Cause.** The command accepted clocks within 5 minutes of the given time, and then counted from the clocks.
- **Fix.** The counted time moves only as far as the nearer of the two.
- **Cost.** After an outage, the time that the operator takes to enter the command remains uncounted, until the slew regains it.
- **Test.** `jump_of_less_than_five_minutes_ends_no_retention` in `clocks.rs`.
