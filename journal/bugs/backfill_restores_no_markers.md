# Backfill restores no markers

**Found by** the tester of recorded histories, a model.

**Symptom.** A part was replaced while its gateway was cut off from 3 nodes, and 4 running disks then lost its files. After backfill,
status was healthy with 12 shards but 5 markers. Once one node had stopped and 4 others were rolled back, ListParts showed the replaced
body, and Complete published it. After similar losses of a first attempt, Complete answered `InvalidPart` instead of 503.

**Cause.** Only the catch-up of a restarted disk copied markers, and readers stored them only below 5. Backfill and status counted
shards alone. An attempt without a visible marker counts as never acknowledged.

**Fix.** Before an examination records an upload's holders, it copies the marker of each decided winner to the holders that lack it.
It copies only a marker that it has read from a disk. A failed copy is retried after 15 s, and status meanwhile omits that holder,
down to 9 holders. No format changes.

**Cost.** An examination that finds a marker missing, also one that is still in flight, reads the key's register, and waits up to 1 s for
one call to each such disk. That was not measured. At first `can-stop` still counted only shards, and approved a stop with 11 holders where status showed 9.
It now omits each holder whose marker could not be copied, at once and without status's floor of 9, because a refusal only costs
time (`stop_check_counts_no_shard_whose_marker_is_missing`).

**Tests.** `backfill_restores_markers_so_that_losses_in_sequence_keep_the_replacement`,
`only_an_existing_marker_of_a_decided_winner_is_reported_as_missing` and `failed_marker_copy_lowers_the_holder_count_and_is_retried`.
