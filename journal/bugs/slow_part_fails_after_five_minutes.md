# A steady, slow part failed after 5 minutes

**Found by** the core tester, a model.

**How it showed.** At 6,500 bytes/s on an idle cluster, a part got `503 set 0 has 8 usable disks` after 300 s.

**Cause.** The gateway sent a frame per 2 MiB of body, and the disks end a stream after 5 minutes without one.

**Fix.** The gateway sends an empty `Append` on each stream that has been idle for 2 s. Every release accepts that.

**Cost.** Those frames. No format changes.

**Test.** The simulation's `part_that_fills_no_frame_in_a_quarter_of_an_hour_is_stored`.
