//! Empties the outboxes of keys: it sends events to webhooks, and copies of versions to remotes.
//!
//! One node at a time runs each queue of an outbox. That is first the gateway whose swap has created
//! the queue (`dispatcher`). If that node stops or fails, the coordinator of the key's set finds the
//! queue in its index and runs it (`coordinator`). Two nodes can still overlap, so every step is safe to
//! repeat.
//!
//! | Module | Job |
//! |---|---|
//! | `targets` | The interfaces to webhooks and remotes. The `s3` crate implements them over HTTP |
//! | `delegation` | Repeats a failed attempt on another node |
//! | `polled_tasks` | Runs the attempts and parts that other nodes have passed to this one |
//! | `events` | Runs a queue of events |
//! | `replication` | Runs a queue of copies, queues existing versions, and compares and reads copies |
//! | `backlog` | What status shows |

mod backlog;
mod coordinator;
mod delegation;
mod dispatcher;
mod error;
mod events;
mod polled_tasks;
mod replication;
mod targets;

pub use backlog::read_backlogs;
pub use dispatcher::{Delivery, WRITE_LIFETIME};
pub use error::{DeliveryError, TargetError, TargetResult};
pub use replication::{CompareCopies, ComparisonPage, CopyDifference, RemoteCopy, Transfers};
pub use targets::*;
