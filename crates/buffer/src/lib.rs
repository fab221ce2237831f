//! Pooled, page-aligned buffers.
