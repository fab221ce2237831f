# Open uploads in status, and lost objects

## The problem

Three acknowledged parts idled for 50 s. Four disks were emptied, status exited with 0, and 20 s later
each part still had 8 shards. After four more the upload was lost. Status scanned only objects, and
backfill had backed off towards 10 minutes; under load it stopped at 10 holders.

## Options

Only the last was built, so the figures of the others are estimates.

| Option | Cost with 20,000 idle uploads in a set |
|---|---|
| Take every inventory within 30 s | 8,000 directory listings per second, for ever |
| Reset the backoff when a member restarts | 400 listings per second at the 10-minute interval, and a new part of an idle upload stays unseen for that long |
| Each disk logs which uploads change; one member polls the logs and the start numbers | 12 calls and 96 listings every 5 s |

Measured once, on 12 local nodes of a busy machine: 0.019 cores in total when empty, and 0.048 with
20,000 idle uploads of one part each. Status took 43 ms.

A part's age comes from the last poll at which it was absent. Its timestamp would be simpler, but a
wrong clock could then hide a weak part.

## Proving that an object is lost

Fewer than 8 holders prove nothing, since each member may lack another part. So the proof compares the
manifest with the inventories, counts silent members as having every shard, and reads the blocks of
corrupt shards.

The first version also counted shards that were being written. Repair keeps opening writers for a lost
object before it finds too few sources, so 112 of 120 lost objects were listed as lost, and 116 of 130
were deleted. My first guess, a stale opinion of failed members, was wrong. Now a listing ignores
writers, and a deletion waits for those that are running and then checks again.

## Backfill in 0.2.0

Backfill returns the parts of open uploads to 12 shards. Every 5 s, the first healthy member of a set
asks the members which uploads have changed, and takes the inventories of those. After a member's
restart it takes them all again. It also rechecks 8 idle uploads each time, to find missing files.

If fewer than 9 live disks hold every part so far, it rebuilds the fewest shards that give 9 at the
clients' priority, as Complete would otherwise have to. It rebuilds the others within repair's share
of the disks, weakest part first. While clients saturate the set, only parts with at most 9 shards get
more, and slow disks get none.
