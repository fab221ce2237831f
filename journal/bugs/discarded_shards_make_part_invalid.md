# Discarded shards made an acknowledged part invalid

**Found by** the core tester, and again by the operator tester (`open_part_with_bad_blocks_is_called_lost`), both models.

**How it showed.** Transient I/O errors, or one bad block each, made 5 disks discard their shards of a part. Every stripe had 11
intact blocks, but ListParts omitted the part, `at-risk` called it lost, and Complete answered `InvalidPart`.

**Cause.** Only objects used the intact blocks of discarded shards. Open uploads counted whole shards.

**Fix.** A resolved part has its discarded shards, and backfill and Complete rebuild from them. They run the stripe check of objects
after a failed rebuild, and ListParts runs it below 8 whole shards. Only that check proves such a loss. Running it with every
inventory would read each damaged part once per round of backfill.

An I/O error [proves nothing](transient_read_errors_make_part_invalid.md).

**Cost.** Those reads. ListParts answers 503 if they take over 20 s.

**Tests.** `part_is_usable_while_its_discarded_shards_complete_each_stripe`. `part_with_five_bad_blocks_in_one_stripe_is_lost`
guards the opposite case.
