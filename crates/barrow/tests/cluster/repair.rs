//! Repair and scrub.
