//! The commands and endpoints that operators use.
