//! Complete, Abort and their races.
