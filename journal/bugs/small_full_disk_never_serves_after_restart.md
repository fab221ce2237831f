# A disk that cannot write does not serve after a restart (open)

- **Found by** the core tester, a model.
- **Symptom.** A disk that clients had filled stayed "catching up" after a restart, and its error blamed its peers. With 4 other disks down, GET answered 503. A read-only disk does not open at all.
- **Cause.** A starting disk cannot know whether it was rolled back, so it votes only after it has stored every change that it lacks.
- **What was done.** The error now says that the disk is full. No fix was tried: using the last quarter of the reserve only moves the limit, and a vote on single registers that are up to date is a change of the catch-up protocol.
- **Test.** `full_disk_serves_after_it_is_reopened` is expected to fail.
