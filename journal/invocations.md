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

## The rules in 0.2.0

An SDK sends one `amz-sdk-invocation-id` with all attempts of a call. The swap that applies or refuses
a PutObject, CopyObject or deletion records its answer under that id, the access key, the
operation and the version that it names. So does the swap that changes a lock or tags. Any other
attempt gets that answer and changes nothing, even if it began first. A
PutObject that repeats an id with other content gets 400 `InvalidRequest`.
