//! Authenticated node-to-node calls and streams.
