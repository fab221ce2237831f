//! Reed-Solomon 8+4, stripe layout and block checksums.
