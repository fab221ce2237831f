# 3% of late writes cost a third of the goodput on disks that do not seek

**Found** by a model that ran `tools/rig/run.py --profile straggle` for the release 0.5.0.

**Symptom.** 10 of 18 runs had 60 to 70% of the roofline, where 0.4.0 had 93 to 95%. Some disks committed in groups, and each late write held up a group.

**Cause.** The measurement depended on its own verdict. A group's "first fsync" included the time of the markers and renames before it, which grows with
the group. One slow measurement made a disk a hard disk, and only one under 4 ms could undo that, which no group had.

**Fix.** A group that is measured fsyncs first, and only that fsync is timed. The verdict uses what the repeated fsync saves, so a constant latency
under 15 ms undoes it too. Two more states outlasted their cause:

- One measurement with a latency of seconds barred the next trial of a group for 100 times that long, on a hard disk too. The interval now follows the present fsyncs.
- An fsync outside a group could end a trial after the group had told the write meter to expect groups. Only groups end a trial now.

**Cost.** The markers of a measured group wait for its fsync, once in 30 s on a hard disk. [bounded-deferral.md](../bounded-deferral.md#measurements) has the figures.

**Tests.** `slow_commits_of_markers_do_not_make_a_disk_seem_to_seek`, and those of `seek_detector.rs`. `steady.py --variant straggle` guards hard disks.
