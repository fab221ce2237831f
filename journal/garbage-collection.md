# Garbage collection

The rule is fixed: a disk deletes only what a key record on 9 disks shows as ended. The decisions
are how a disk learns of that, and when an upload counts as abandoned.

## Announcing or sweeping

| Option | Calls per deleted object | Space returns after | Covers crashes and late stragglers |
|---|---|---|---|
| Each disk sweeps, and reads the register of what looks like garbage | 144 (12 quorum reads) | up to a sweep interval, plus the grace period | yes |
| The gateway announces the rule's result on the value that it committed | 12 | the grace period | no |

The call counts follow from the protocol. Both are built: announcements for speed, and the sweep as
the guarantee. The announcement is computed in the one function through which every key change
passes, by comparing the rule's result before and after, so no operation can forget it.

Measured on 12 nodes with tmpfs disks and 10,000 live objects:

| | Sweeps off | Sweeping continuously |
|---|---|---|
| Idle CPU per node | 0.15% of a core | 3.6% |
| 10,000 other objects deleted: time until their files are gone (grace period 15 s) | 16 s | 15 s |

A sweep consults the disk's own copy of a register first, so it sends nothing for a live object. It
rests 19 times as long as it works, which bounds it at 5% of a disk of any speed.

## Abandoned uploads

- **A PutObject whose gateway crashed.** A timeout cannot tell it from a slow client's 5 GiB body,
  and the 7 days of multipart expiry would let such entries fill a key's limit of 256. The upload
  records its gateway, and the sweep asks that gateway whether the request still runs.
- **An idle multipart upload.** If one node decided, a clock a week ahead would abort every upload of
  its sets. So 8 disks must each find the upload idle. They first compared the parts' timestamps with
  their wall clocks, and two of three nodes that were 8 days behind aborted an active upload after 52 s.
  A monotonic timer in memory would never expire an upload on nodes that restart weekly. So each disk
  stores its total uptime, and the uptime at which each upload's attempts last changed. That costs one
  small file per sweep, and only while uploads are open.

## Mistakes

- The sweep skipped published PutObjects, since they have only one attempt to keep. But catch-up can
  add a version marker to an upload that is published right afterwards. The simulation found the
  leaked markers.
- A timestamp from a clock far ahead counted as recent activity until that time arrived. Idleness
  then used the distance in either direction, which let a clock that was behind abort uploads too.

## The rules in 0.2.0

A disk deletes the files of an upload only if a key record that 9 disks have accepted has issued the
upload's number, and shows the upload neither unfinished nor current nor a
noncurrent version. Within an object's upload it deletes what the manifest omits. The absence of a record permits nothing.

- The gateway that commits a change tells the disks what it has released.
- Each disk also sweeps all its files, to cover lost messages and late stragglers. A sweep that
  finds no garbage and no idle upload sends no message.
- A GET holds a lease on its disks. Deletion waits for leases and then for the grace period.

The sweep also aborts a multipart upload that 8 disks find idle, an upload of a deleted bucket, and a
PutObject that its gateway no longer runs. Idle time is the monotonic time for which a disk has seen
no new attempt. It adds up across restarts, excludes downtime, and depends on no wall clock.
Configuration has the intervals.
