//! One disk: shard files, registers and I/O scheduling.
