# Scrub: the pace follows from the stored bytes

## Problem

At a fixed 10 MB/s a pass over 20 TB took 23 days, and a pause of 7 days followed. No alert covered a
pass that was stuck. All figures here are computed; the unit tests of `scrub/pace.rs` run the schedule.

| Option | Cycle for 20 TB | Cost |
|---|---|---|
| A higher constant, 17 MB/s without a pause | 14 days | Wrong for 30 TB, and a disk with 1 TB is read every 16 hours |
| Keep the pause of 7 days, and pace the pass to 7 days | 14 days | 33 MB/s, a sixth of the disk, for half of the time |
| Pace the pass to 90% of the interval, from start to start | 14 days | 18 MB/s. Chosen |

A pass keeps a due time and not only a rate, so it makes up for a peak: after a stall of 5 days it
still ends on day 12.6. Its speed is limited to twice the plan. A configuration with
`scrub.bandwidth` keeps the earlier meaning of both keys.

## The alert

The age of the last finished pass would alert only after 14 days. The lag behind the due time alerts
after one day, also for a pass that is stuck. The stored position has no start time, so a restart resets
the lag, and estimates the start from the share of uploads verified.
