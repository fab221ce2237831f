# The erasure code and the shard layout

## Problem

The layout is a stored format, so it had to be right the first time. It must serve parts of 0 bytes to 5 GiB,
allow direct I/O, let a 4 KiB range be verified without reading a megabyte, and need no copy in user space.

## Library

These figures were measured on an AMD EPYC with GFNI before this code was written, and were not repeated.

| Option | Figure | Outcome |
|---|---|---|
| `rusty_erasure` | 0.05 CPU s/GB to encode | Chosen: pure Rust, run-time dispatch, ISA-L's Cauchy matrix |
| `reed-solomon-simd` | 0.19 s/GB to encode, and decodes at 1.1 GB/s | Too slow for degraded reads |
| `reed-solomon-erasure` | No run-time dispatch | One portable binary would run scalar code |
| A GFNI kernel of our own | 0.03 s/GB | Not built: 0.02 s/GB is under 1% of an upload |

`rusty_erasure` is young. Its version is pinned, and a test compares the shards with a bit-by-bit implementation
of the specification, so the library can be replaced without a format change.

## Layout

These choices were reasoned, not measured against each other.

| Question | Chosen | Rejected |
|---|---|---|
| Where the checksums go | After each block, with 65,528 + 8 = 64 KiB | A table at the end costs a second seek per read. 65,536 + 8 misaligns every frame for direct I/O, so the disk would copy every byte. |
| Block size | 64 KiB | At 1 MiB a stripe is 8 MiB, and a small range reads 16 times as much. At 4 KiB a 256 KiB frame has 128 vector entries. |
| The last stripe | 8 shorter blocks | Padding would store a part of 64 KiB in 768 KiB. |
| Checksum | CRC-64/NVME over the position and the block | With 32 bits, one corrupt block in 4 billion passes. |
| Encoder input | Slices of the HTTP chunks, encoded run by run | Assembling each stripe in one buffer adds a copy, and each of the kernel's copies costs 0.25 to 0.4 s/GB ([cpu.md](cpu.md)). |

Slices have a price: a shard that lags retains the memory of all 12. The write path therefore copies a frame
when it moves it under the straggler budget.

## Result

`cargo bench -p barrow-erasure` on one Zen 5 core of a busy machine, fastest sample, in bytes of the part:
8.8 GB/s to encode and checksum, 43 GB/s to verify, and 10.5 GB/s to reconstruct 4 shards. In the profile of a
whole upload on Zen 3, the code takes 3% and the checksums 5%.
