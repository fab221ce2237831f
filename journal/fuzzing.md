# Fuzzing

A release build aborts on a panic, so a parser that panics on one damaged file stops a node with 12
disks. `crates/fuzz` has one target per parser, and each checks more than the absence of a panic:

| Target | Property |
|---|---|
| Stream frames, call messages | What was decoded, encoded again, is a prefix of the input, however reads are split |
| Shard blocks | Only the original bytes verify; the same part's other shards do not |
| Shard footer | A damaged footer is refused, never decoded as another |
| File names | A name that parses denotes the same file when formatted again |
| Manifest, key and bucket records, label | Whatever decodes survives being stored again |
| Cluster map | Whatever decodes can be compared with the configured map |
| `aws-chunked` | The result does not depend on read sizes; only signed data passes as signed |

## Two drivers

| Driver | Needs | Inputs | Time | Failures |
|---|---|---|---|---|
| `scripts/fuzz 900` (libFuzzer) | `cargo-fuzz`, a C++ compiler | 88,370,178 | 901 s on one core | 0 |
| `cargo test -p barrow-fuzz` (seeded mutations of valid inputs) | nothing | 520,000 | 3 s | 0 |

Under libFuzzer, coverage grew from 1,406 edges for the seeds to 3,215 after 3 million inputs, 3,299
after 37 million and 3,334 at the end. Memory peaked at 72 MB, so no length field caused a large
allocation. Only the second driver runs in CI, where results must be repeatable.

## What this does not show

- The run used the stable compiler, and so no sanitizer. The parsers are safe Rust.
- Comparison tracing is off. With it, libFuzzer could copy an expected CRC into its input, and the
  targets would report a valid input as undetected damage. The record behind the footer's CRC is
  fuzzed separately, without the CRC.
- The connection handshake, the register log and XML bodies have no fuzz target.
