//! Proposer and acceptor of one replicated register.
