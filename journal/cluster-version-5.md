# Cluster version 5: one previous release, named features and optional fields

## Problem

0.4.0 could run beside 0.2.0 and 0.3.0. A review counted at least 32 comparisons of the cluster version, 21 of them against a
bare 3 or 4, and 7 branches for peers that reject a message. Three known wrong answers existed only because the upgrade from 0.2.0
was rolling: a 0.2.0 node listed an unreadable part, its status command exited with 0 too early, and a rollback to it made retention
end late. None can be fixed in the new program, because the old one gives the answer.

Every planned change also needed a field in a stored record. postcard is positional, so each would have cost a format version and a
frozen copy of the type. The key record had three such copies already.

## What was removed

Upgrades now roll only from the previous release. A node starts at version 4, whatever its labels say, so no code asks for
less. That removed the reports of version 2, the freezing of buckets, the encoders of key and bucket records for versions 2 and 3, the
log of 16 answers, dates that lead the clock, the unpaged list of open uploads, and the gateway's side of parts without markers. The first
commit deleted 1,574 lines of Rust and added 630, which include the optional fields and their tests.

| Kept | Reason |
|---|---|
| Every decoder, and the cancellation of a stored frozen change | Stored data |
| The voting for parts without markers, and shards without cross-checksums | Open uploads and objects of earlier releases |
| A disk's refusal of a first attempt without markers | A 0.4.0 gateway whose write version is still 3 can have such a part in flight when an upgraded node starts |
| `replica/src/catch_up/identity.rs` | Sets that were formatted before 0.4.0 have no generation |
| The encoder of label version 2 | An opening rewrites a label whose bytes differ. A disk without a free block could then not open. Found by reading |
| `has_pass_ids` in the scrub status | The command line of 0.4.0 reads it |

One loss: a cluster of 0.2.0 no longer takes its first counted time from its running clocks. If it has locks or lifecycle rules, it needs one
`confirm-clock` after the upgrade. The same was true of a stopped cluster before.

## Optional fields

| Option | Verdict |
|---|---|
| A new version and a frozen copy for each change | The cost that was to be removed. Parallel changes also collide on the number |
| A self-describing format with field names, such as CBOR | Nested types could gain fields too. But every swap transfers the whole key record, and its logs would repeat the names for each entry. Not measured |
| A map of raw values that callers decode at each access | Every method of the pure state machines could then fail with a decoding error |
| A typed struct, stored as a map from tag to postcard bytes (chosen) | One line for each field. A value without fields has its released bytes, which the digests of version 4 prove |

An unknown tag is refused, not skipped or preserved. A program that ignored a member's epoch or an encryption key would answer
wrongly, and the feature gate already keeps fields from programs that lack them.

A record with fields sets the highest bit of its version byte. Appending the map without that would make 0.4.0 report a malformed
record, and a disk with a malformed label opens as blank.

A part has no version byte, because it is nested in messages, and it is also stored as a file name. Two encodings were rejected. A third
variant of the optional checksum changes the digest of every message that has a part, and so hides real changes. Decoding the fields inside serde
turns an unknown tag into a malformed manifest, which counts as corruption. A part therefore carries its fields as bytes behind a reserved
date, and only their user decodes them. No part has a field yet.

Nothing enforces the gate when a record is written. A node can read a record with fields before it learns of version 5, and must
copy them, so a check in the swap would refuse correct changes. The upgrade tests with the real 0.4.0 find a missing gate, but only on the
paths that they use. The simulation cannot, because its old program is the new code with a lower version.

## Starting beside an old release

| Option | Verdict |
|---|---|
| Always refuse if an old peer answers | One forgotten node would keep every upgraded node from restarting |
| Refuse only with labels of an old release, as for 0.1.0 | A node with replaced disks would start, and then serve nothing |
| Refuse unless a label already requires version 4 (chosen) | A blank node asks its peers at each start, for at most 2 s |

The check for 0.1.0 ran after the node had bound its port. Nodes that start together then wait for each other until the timeout, which
would now have delayed every new cluster. It runs before the binding. The probe stops after the hellos, because a complete handshake makes
the peer adopt the prober's version.

An old node that starts later fails the handshake. With the real 0.1.0, 0.2.0 and 0.3.0, 11 old nodes kept serving beside one converted node, the old program
refused the converted disk without changing it, and all objects were there after the full upgrade.

A cluster of 11 nodes of 0.4.0 and one of 0.3.0 still writes version 3. The new program refused to start there and named the one node. With that node
stopped, both a restart of all nodes and a rolling upgrade kept every object and an open upload without markers. The first upgraded node
raises its peers to version 4 in the handshake. This was run once by hand.

## Tests

The archives now include one of 0.4.0, and one of 0.2.0 with two frozen buckets. The first attempt to write the latter waited in vain: 0.2.0
refuses to delete a bucket with objects before it freezes it.

| Removed or changed | Replacement |
|---|---|
| `known_issues::release_0_2_0`, the two tests of a mixed cluster | Such a cluster cannot form: `stored_formats::old_peers` |
| `known_issues::release_0_2_0` and `salvage_of_release_0_2_0`, four tests of salvage after a reset by the real 0.2.0 | None. They test the merging of histories, which this release removes |
| `first_release_refuses_newer_peers_and_migrated_disks` | `old_release_that_starts_later_never_joins_an_upgraded_node`, for any old release, and two tests with a mock peer that run by default |
| The upgrade tests with 0.2.0 and 0.3.0 | The same tests with 0.4.0. Wrong clocks at the first counted time are tested on the archive of 0.2.0 |
| Model check `gateways_of_cluster_version_2_stay_safe` | `frozen_change_that_release_0_2_0_has_left_is_safe` starts from the frozen states |
| `replacement_has_a_later_second_than_every_visible_date_during_an_upgrade`, `refusal_for_a_null_version_survives_the_format_of_version_2`, the mutation `frozen_change_displaces_answers` | None; their code is gone |
| Simulation: the allowances for old programs in dates, invocation logs and unacknowledged parts | Seeds with an upgrade now get the same checks as all others |
| Simulation: the rare branch "a disk records that the gateway of a first attempt has vanished" | None; no simulated gateway sends such an attempt |
| Simulation: `node_with_only_a_blank_disk_learns_the_version_once_its_peers_return` | It learns 5 instead of 3 |

Without shards of version 2, none of 450 seeds reached the whole-part check of a read with too few spare shards. `check_wrong_shards` now reads 4 ranges
and the whole of each object, instead of one of those. That passed 40 seeds, which did not reach the branch either.

## Left to do

- The simulation no longer creates parts without markers or shards without cross-checksums. The model checks, the `integrity` tests and the archives
  cover them. The mutation score has not been measured since, and may have fallen for that code.
- `protocol` still depends on `disk`. Separating them means moving `DiskError`, `DiskReport` with the space thresholds, `Inventory`, `IoClass`, `Faults`,
  `IndexRow`, the register digests and the index totals to a new crate, and changing the imports of about 45 files in `protocol`, `set_client` and `gateway`. It conflicts with
  every open change, so do it between two rounds of work.
