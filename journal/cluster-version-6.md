# Cluster version 6

## Problem

Several fixes of 0.6.0 need new messages or stored fields, and were written at the same time. They share one version, which came first.
The method is that of [version 5](cluster-version-5.md), and no alternative was tried.

## What was removed

A node now starts at version 5, so the 14 features of that version and the code that ran without them are gone: the three files of findings
as an output, the order of a bucket's requests on its empty key as an output, and the refusals of commands during an upgrade.

| Kept | Reason |
|---|---|
| Every decoder, and the reading of a bucket's order from its empty key | Stored data |
| Parts without a CRC-64 | Open uploads and objects of earlier releases |
| The disks' handling of messages that only a gateway of 0.4.0 sends | Not reviewed. Some of it also serves stored uploads |

A cluster of 0.4.0 must stop for this upgrade. A node that finds such a peer refuses to start, unless one of its labels already requires version 5.

## Tests

| Changed | How |
|---|---|
| The upgrade tests | They roll from 0.5.0, and passed with its release build |
| `members_move_once_the_upgrade_has_finished_and_not_before` | Now `members_move_after_the_upgrade`. 0.5.0 can move members, so nothing is refused |
| `findings_of_the_previous_release_move_into_one_file_with_the_cluster_version` | Now `findings_of_earlier_releases_move_into_one_file`, which writes the old files itself |
| `node_with_old_or_blank_disks_refuses_to_start_beside_an_old_peer` | It includes version 4 |
| The simulation | Seeds with an upgrade now also create keys, quotas and rules before it ends |
| The archives | One of 0.5.0 was added. Like the others, it has no created key, quota, replication rule or moved member. The digests in `version-5.txt` cover those formats |
