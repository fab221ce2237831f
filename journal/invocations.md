# Repeated and delayed writes

## Problem

A proxy delivered a PutObject or DeleteObject whose client had timed out, after the retry and a later
write had been acknowledged. With the close 200 ms behind the last byte, the abandoned request undid
the later write in 8 of 8 trials of each operation. Separately, an upload-only key whose first reply
was lost got 403 for its retry, although the object was stored.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Drop a request when its connection closes | Already done. The close can be late |
| Order writes by their signing time | One second of resolution, and a client with a wrong clock would block or lose writes of others |
| A table of invocations per node | The retry usually goes to another node, and the table dies with the process |
| **The last 16 answers in the key's record** | Chosen: it is decided in the swap that publishes, so it needs no further round |

An entry is a 16-byte id and the answer: 17 bytes for a deletion, and about 50 for a PutObject with a
CRC32 (counted from the encoding).

## Details that decide correctness

- The log is consulted in both swaps of a PutObject. A slow first attempt may begin before its retry
  and publish after it.
- Refusals are logged too. Otherwise a delayed `If-None-Match: *` that the client saw fail could
  succeed after a later deletion.
- A repeat still reads and hashes its body. If the content differs, 200 would acknowledge bytes that
  were not stored, and storing them would apply the invocation twice. It gets 400.
- A repeated copy may find its source changed or deleted, so it asks the log after any 4xx error.

## Checksums in a repeated Complete

The digest of a part list omitted the checksums, so a repeat with a wrong one got 200. They are now in
the digest. A list that differs only in its checksums is compared with the current object's manifest.

## Ids that repeat, and answers that were displaced (0.3.0)

Release 0.5.0 has [replaced](client-profiles.md) the rules by attempt number and signing time.

Two assumptions of the first design were wrong.

**Ids are not unique.** The SDK for C++ seeds its generator once, so forked workers draw the same ids. With pyarrow 27,
0.2.0 saw 5 ids in 11 requests, and got all 3 trials wrong: a deletion and a write were acknowledged and dropped, and a
write was refused. All 3 are right now.

| Option | Result |
|---|---|
| A first attempt that was signed later is a new call | Calls within one second still collide |
| Ignore the ids of the SDK for C++ | Exact for that SDK, but for no other with the same defect |
| A call sends each attempt number once, in order of signing time | Covers any client within one second. It fails if a new call's first attempt is lost, because its retry then looks like that of the old call |
| **The last two together** | Chosen |

One case fits both explanations: attempt 1 arrives after attempt 2, and both were signed in one second. It is a new call
unless the `User-Agent` names an SDK with random ids. The cost of the rule is that a proxy which duplicates a numbered
request byte for byte now applies it twice.

**16 answers are not enough.** One DeleteObjects displaced them all. Answers now expire by signing time, which needs no
clock in the swap. Time alone does not bound a record: 100 writes a second for 15 minutes are 90,000 answers, and every
read transfers the record.

| Option | Why not |
|---|---|
| A register for each answer | A second swap for each write, and registers are never removed |
| Refuse writes while the log is full | Limits a key to about one write a second |
| Refuse retries whose answer may have been dropped | On a hot key, that is every retry |
| A Bloom filter of older calls | It holds no answer, and a false positive fails a new call |
| **1,024 answers, abridged beyond the newest 128** | Chosen. A test holds the log of a key without versioning below 28 KiB |

An abridged answer to a PutObject keeps 4 bytes of the MD5, and the repeat computes the rest from its body. Answers to
retries are dropped last, because their predecessors may still arrive. The deletion of a version by its id is idempotent,
and is recorded only while the log is short. The throughput of a hot key with a full log was not measured.

## Generated ids during an upgrade

A pending change of a bucket needs an invocation, because another node may finish it, so the gateway generates one for a
request that has none. It also logged those during an upgrade, when the log has 16 entries. In one seed they displaced the
answer of an SDK's call, whose delayed attempt then restored old lifecycle rules. Release 0.2.0 never logged such requests.

Counting them in the simulation's budget of 16 calls would have hidden that regression. Only its own request can finish a
frozen change, so it now takes the outcome from its swap, and logs nothing without a client's id.
