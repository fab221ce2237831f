//! Configuration, cluster map and placement.
