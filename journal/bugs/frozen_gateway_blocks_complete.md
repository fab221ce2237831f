# A frozen gateway blocked Complete and backfill for 5 minutes

**Found by** the core tester, a model.

**How it showed.** A gateway froze while it sent 3 stragglers. Their disks were healthy, but nothing rebuilt those shards.

**Cause.** The disks kept the streams for 5 minutes, and a shard that is being written is not rebuilt.

**Fix.** A disk whose stream is silent for 5 s asks its peers. If 8 have committed the attempt, its gateway has every frame, so
the disk ends the stream. Other streams keep the 5 minutes, and their parts survive a pause. The stream of a frozen node's
rebuild blocked others in the same way for 2 minutes. Its sender now sends empty frames, and from cluster version 4 on it
ends after 15 s.

**Cost.** 12 small calls per silent stream every 5 s. A gateway that pauses for 5 s at exactly 8 commits answers 500.

**Test.** `stragglers_of_a_paused_gateway_do_not_block_the_rebuild_of_their_shards`.
