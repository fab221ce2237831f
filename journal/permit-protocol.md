# One permit protocol, and the early 200 of copies

## Problem

The steps between a permit and the first byte of a body existed in five versions. Copies queued with
size 0, were not confirmed by the disks and never returned to the queue. In a review with one slow
quorum disk, 24 concurrent parts peaked at 6 permits, and 24 part copies at 24. The simulation ran a
version of its own, and the return to the queue depended on an HTTP error code.

A copy also waited for its permit inside the future whose 200 is sent after 25 s. A queue timeout thus
became a 200 with an error document, which minio-go ignores: `mc mv` lost the object in 5 of 6 runs.

## Decisions

`Gateway::write_with_permit` is the only way to write a body. The admission policy is unchanged, except
that the node now counts a PutObject until its announcement, as it counts a part. Goodput was not measured.

| Question | Rejected | Chosen |
|---|---|---|
| A copy's size | Correct it under the permit: a burst would still take every permit | Look up the source first, in the metadata pool |
| A source that is deleted during the wait | A second lookup, which changes the attributes midway | Every `OpenObject` holds a lease from a sixteenth of the grace period on. That also covers a GET that waits for read credit |
| Confirming a PutObject | Opening it like a part: disks would read a directory, and count it as a master in placement for 15 s | A reserved version counter, for which they do neither. Up to one frame per shard (2 MiB), no round trip is added |
| A PutObject that returns to the queue | A new upload each time, at two consensus rounds | It keeps its upload |
| Who gets an early 200 for a copy | All but minio-go: an unknown client could lose data | A list of SDKs that parse the document. Others may time out, which loses nothing |

At first, unknown clients still got the early 200 of a Complete, because all nine measured clients read that document.
That guess was wrong: with a quorum lost during Complete, minio-py 7.2.20 reported success after 27 s, and GET answered 404.
Now only the SDKs of AWS, rclone and clients without `User-Agent` get it. s3cmd is one of those. It checks the document,
and cannot take the `100 Continue` that keeps the connections of the others open.
