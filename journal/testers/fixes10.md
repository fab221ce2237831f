# Report of fixes10 (a model), commit 4ec0ad1f

The scripts are in scripts/fixes10/. Usage: `python3 SCRIPT BARROW [--control]`.

## 1. Concurrent range GETs get 500 for one wrong shard that 10 shards locate (regression of f9486706)

- **Severity:** low. No wrong bytes are served, and later GETs succeed.
- **Promise:** D3 ("9 or 10 locate 1"), and docs/erasure-coding.md: "The request continues without them".
- **Trigger:** objects written by 0.2.0, 2 of 12 nodes down, one wrong shard per object, and overlapping range GETs of one part through one node.
- **Expected:** 206 for all. **Got:** 500 `the shards of part 1 do not decode to its MD5`.
- **How often:** 3 of 3 runs (11, 4 and 1 of 384 GETs). **Control** (sequential GETs): 0 of 384.
- **Earlier builds:** b9f9a767 (2 runs), 9a80edb and fb6a0d94 pass.
- **Cause** (by reading): below 11 shards, `crates/set_client/src/read/verification.rs:99` now shares one whole-part check per part.
  Its key ignores `request.sources`. After the diagnosis, a reader's second and last attempt joins the running check of another reader,
  which still used the wrong shard. That check returns `None`, and line 71 turns it into 500.
- **Script:** `concurrent_ranges_fail_on_one_wrong_shard.py`

## 2. GETs return a write that was never committed, and the key then reverts (regression of a82bd547)

- **Severity:** high in effect (consensus is unsafe), but the trigger needs many coordinated faults. All are within the fault model.
- **Promise:** C2, C1. It is not E14 or the README's rollback issue: only 3 disks accepted the change, no disk that had it lost state, and at most 3 disks are out at a time.
- **Trigger:**
  1. A PUT of V reaches nodes 0-2, and node 0 crashes. Nodes 1 and 2 can no longer open connections to the others.
  2. Node 11 gets the promises of the other 9 for a higher ballot. Its proposal (the old value) reaches only its own disk, and it crashes.
  3. Six of those 9 disks are replaced, one at a time. Each merges node 1 or 2 first, because the other peers answer 100 ms later.
     The relays drop `register.propose` until node 11 is back. Without that, the write-back after each catch-up settles the register and hides the bug.
  4. Clients GET the key. Node 11 returns, and they GET it again.
- **Expected:** no V, or V from then on. **Got:** 6 of 6 GETs return V with 200. On the healthy cluster, all GETs return the body from before V.
- **How often:** 3 of 3 runs. **Control** (no replacement): passes.
- **Earlier builds:** b9f9a767, 9a80edb and fb6a0d94 pass: they never return V.
- **Cause:** `crates/consensus/src/acceptor.rs:79`, called from `merge` at line 69. A blank disk merges its peers one after another
  (`merge_peers` in `crates/replica/src/catch_up/mod.rs`). After the first peer, the copy is at the promised ballot. The next peer restores the
  higher promise that the disk's predecessor had given, and `raise_promise` clears `is_copied`. The disk then votes for a ballot that its position had promised to reject.
  A copy equals a late accept request only if the disk already had all its earlier promises, which is after its catch-up. A rolled-back disk takes the same path (not run).
- **Possible fix:** keep `is_copied` when a merge raises the promise before the catch-up is complete, including `extend_catch_up`.
- **Script:** `replaced_disks_vote_for_superseded_write.py`

## 3. A failed Complete uses up the reserve of every full disk, and blocks a Complete that fits (gap in 85f7dbb0)

- **Severity:** low to medium. docs/disk-format.md gives the limit of 9/16, but not that a failed Complete keeps the space.
- **Promise:** G4 (a full set still completes), U4.
- **Trigger:** 3 full disks (`--capacity`, a reserve of 2 MiB) lack 7 parts of one upload and 1 part of another. A fourth disk dies. The large upload sends its Complete first.
- **Expected:** the small upload completes. **Got:** both get 503 `set 0 has 8 usable disks`, which does not mention space. The failed Complete has left one more shard on each of the 3 disks.
- **How often:** 2 of 2 runs. **Control** (no Complete of the large upload): 200 in 0.1 s.
- **Earlier builds:** b9f9a767 and 9a80edb fail even the control, so this is no regression.
- **Cause:** `crates/gateway/src/completion/holders.rs:154` starts rebuilds without comparing their total size with the room that
  `crates/disk/src/space.rs:97` allows. After a refusal, line 87 moves to the next full disk and fills that too. The shards stay with the open upload.
- **Script:** `failed_complete_uses_up_reserve.py`

## 4. With 2 disks down, one unreadable stripe blocks the intact ranges of an object of 0.2.0 (regression of f9486706)

- **Severity:** low. The changed docs/erasure-coding.md admits it. At the baseline it needed 4 disks down.
- **Promise:** D3 ("A stripe needs 8 intact blocks from any disks").
- **Trigger:** an object of 0.2.0, 2 nodes down, and 3 bad blocks in its first stripe. The client reads ranges of other stripes, which have 10 intact blocks.
- **Expected:** 206. **Got:** 503 `set 0 has 7 usable disks`.
- **How often:** 6 of 6 GETs in 2 of 2 runs. **Control** (2 bad blocks): passes.
- **Earlier builds:** b9f9a767 and 9a80edb pass.
- **Cause:** `crates/set_client/src/read/verification.rs:90` requires the whole part below 11 shards, and line 128 fails at the unreadable stripe.
- **Script:** `lost_stripe_blocks_intact_ranges.py`

## Passed

- 4 recorded histories of 120 s under faults, with record4's recorder and checker (seeds 101-104): no violation.
- 7 concurrent uploads filled a versioned set. 5 Completes succeeded, one with rebuilds. 29 corrupt shards were replaced (an expiry freed space meanwhile).
  The upload that kept retrying on 507 stayed, and the idle one expired.
- Undecodable current, noncurrent and `null` versions are reported, also after a restart of all nodes, until they are deleted.
  An open upload's report survives its Complete. A report ends about 15 s after the missing disks return.

## Leads, each seen at most once

- `scrub --wait` exits with 0 beside an open upload with 5 wrong shards. After a rebuild had recorded such a part as undecodable, ListParts listed it, Complete answered 200, and GET got 500.
- `admin inspect` shows `Holders 12 of 12` for a version that `at-risk` lists with 0.
- Right after undecodable versions were deleted, `scrub --wait` exited with 1 (`has not verified every file`) while status was healthy.
- By reading: only 4 undecodable parts are recorded per upload. If those decode again, a fifth is not reported.
- By reading: the replacement of a truncated shard frees no space, and can leave a full disk at 1/3 of its reserve.
- **Not tested:** read-only disks (ListParts, `at-risk`, 5fc133cb), ac1657c8's emptied disk, 7434e83e's misread blocks, and clusters with nodes of different releases.

## Notes

- `fixes7/wrong_shards.py` has `BLOCK_SIZE = 16384`, which fits only objects of 128 KiB. The copy here uses 65,528.
- The first history runs used record4's default directory, /dev/shm/record4, for their temporary clusters. The harness removes those at its exit.
