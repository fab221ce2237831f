# fixes5: commit 2ec53856

Scripts are in scripts/fixes5. Those with read-only disks need root, and mount their own tmpfs in a private mount namespace.

## 1. During an upgrade from 9a80edb, `If-Range` and `If-Modified-Since` miss a replacement
- **Severity:** medium: a wrong answer without a fault. A download that resumes by date joins bytes of two objects.
- **Promise:** V5, docs/versioning.md#dates.
- **Trigger:** one node is upgraded. Through it: PUT, GET, and another PUT in the same second. Then a GET with the first date through a node that is not yet upgraded.
- **Expected:** 200 and the whole new object. **Got:** 304 for `If-Modified-Since`, and 206 for `If-Range`. The upgraded node answers correctly.
- **How often:** 20 of 20 requests in 2 of 2 runs. A recorded upgrade history had one such 304. **Control** (no node upgraded): 0 of 20.
- **Cause:** 79d12e79. crates/protocol/src/records/key/dates.rs:40 lets a replacement share its predecessor's second at any write version. The old program relies on a later second. Keeping the old rule below version 4 should avoid it.
- **Script:** upgrade_answers_304_for_replaced_object.py

## 2. Replaced disks stay blank if one of the 8 remaining disks is read-only
- **Severity:** medium. Objects stay on 8 disks, one of them failing, and the set refuses writes although 11 disks are writable. Not shown to be a regression.
- **Promise:** R3; "4 emptied or replaced disks" and "any number of full or failing disks" in the fault model. docs/metadata.md says that such a disk is not one of the 8 peers "for changes"; the known issues omit this effect.
- **Trigger:** after status 0, one disk restarts read-only, and 4 others are emptied.
- **Expected:** repair to 12 disks. **Got:** after 90 s all 4 are `blank`, PUT gets 503, GET is correct. Status says "not answering", and for the blank disks "None, unless its set has too few disks". The runbook has no step to copy a disk that cannot become writable.
- **How often:** 2 of 2 runs, and in one exploratory run. **Control** (writable): 12 disks, PUT 200.
- **Cause:** crates/replica/src/catch_up/mod.rs:195. A blank disk needs 8 peers, which equals `WRITE_PEER_COUNT`, so a read-only peer is unusable. By reading, the same holds for 5 read-only disks of which the operator replaces one.
- **Script:** replaced_disks_stay_blank_beside_read_only_disk.py

## 3. A restarted peer denies a lease, so a running GET still loses files
- **Severity:** low (three faults). The fix 2ec53856 is incomplete.
- **Promise:** C9 and G1, "A running GET survives an overwrite".
- **Trigger:** 3 nodes with 4 disks. A slow GET on node0, and an overwrite. node0 does not reach node1 for 58 s; in second 50, node2 restarts at once. The link returns, and 10 s later node2 stops. Apart from that restart, 8 disks are always reachable.
- **Expected:** the whole object. **Got:** node1 deletes its 4 shards, and the download ends at 189,769,088 of 314,572,800 bytes.
- **How often:** the deletion in 2 of 2 runs; the last stop was in 1 run, which broke. **Control** (no restart): 12 disks keep the files (2 of 2), and the GET completes.
- **Cause:** crates/replica/src/deletion.rs:34 answers `false` from empty memory after a start. Peers poll every 1 s, and the reader renews every 5 s. A disk should give no answer for one grace period after its opening.
- **Script:** restarted_peer_denies_lease.py

## 4. `at-risk` calls a readable object `unavailable`, and ListParts gets 503, if the eighth disk is read-only
- **Severity:** low.
- **Promise:** R7; the runbook defines `unavailable` as "Reads get 503". For ListParts: U3 and "Reads need 8 disks".
- **Trigger:** one disk restarts read-only without having missed anything, and 4 other nodes stop.
- **Expected:** `readable`, and ListParts 200. **Got:** GET is correct, but `at-risk` says `unavailable`, and ListParts gets 503 ("7 usable disks").
- **How often:** 2 of 2. **Control** (writable): `readable` and 200.
- **Cause:** `ListFiles` (crates/protocol/src/messages/read.rs:38) lacks `ALLOWS_CATCHING_UP`, so crates/set_client/src/read/loss.rs:67 counts the disk as silent. The inventory call of ListParts lacks it too.
- **Script:** at_risk_calls_readable_object_unavailable.py (`--list-parts` for the second symptom)

## 5. A rolling upgrade from 9a80edb loses counted time
- **Severity:** low. Retentions end late under correct clocks until the slew or `confirm-clock` corrects that.
- **Promise:** docs/clocks.md, "A rolling restart loses no time"; K3.
- **Trigger:** a quick rolling upgrade of 4 nodes. 45 s later a version gets a retention of 3 s, and is deleted after its date.
- **Expected:** 204. **Got:** 503 ("they may have jumped during a restart") until 9 to 21 s after the date.
- **How often:** 4 of 5; by reading, it depends on the age of the clock register. **Control** (rolling restart of 2ec53856): 0 of 2.
- **Cause:** crates/set_client/src/counted_time.rs:113 asks the members only from write version 4, when every node has already restarted from the stored value. The tolerance of 5 minutes used to hide that.
- **Script:** rolling_upgrade_loses_counted_time.py

## Without a find
- 6 recorded histories of 150 s (recorded_unwritable_history.py), 3 of them during an upgrade: read-only, filled and rolled-back disks, with kills, pauses, partitions and restarts of all nodes. No violation except find 1.
- Reads with 12 read-only disks; with 3 read-only disks and 4 paused nodes; with 3 unwritable disks that missed 3,000 writes and 4 nodes down, also after a restart. Repair from 2 read-only sources.
- Files are deleted with 4 paused nodes, after 45 s.

## Leads
- A read ignores `Vote::Abstained` even beside a commit mark (consensus/src/read.rs), and a write-back needs 8 writable disks. A prepare without an accept could thus make a key and its listing unreadable. Refused DELETE and Abort requests did not trigger it.
- Each commit-mark pass lists all differing ranges of a changed group, so its cost may grow with the time for which a disk is read-only.
- Read but not run: clock jumps, unwatched disks, `can-stop --after`, 25848e4. 0ca4a12, 406be89 and 06f34a60 had only the histories' load. No disk became read-only while open.
