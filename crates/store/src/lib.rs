//! The distributed object store.
