//! Reads with missing, slow and corrupt shards.
