//! Moves members to spares: by itself after a failure, and on request to drain a disk.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `record` | Any node | Reads and changes the record that decides all moves |
//! | `condition` | | What a member's disk can do |
//! | `survey` | | The state of all members and spares at one time |
//! | `planner` | | Chooses the spare for a member, without I/O |
//! | `timers` | | For how long a member has had each reason to move |
//! | `drain_steps` | | Decides the next step of a drain, without I/O |
//! | `mover` | One node of set 0, or else of set 1 | Commits moves, and tells status why others wait |
//! | `coverage` | | Finds the nodes whose death the spares would not cover |
//! | `commands` | Any node | `drain`, `remove-node`, and the suspension of automatic moves |
//! | `set_planner` | | Chooses the disks of new sets, without I/O |
//! | `set_creation` | The mover's node | Adds a set of spares to the map |
//! | `report` | Any node | The moves in `barrow admin status` |
//! | `spare` | Each disk without a member | Checks, fills or erases the disk |
//! | `copy` | The target of a drain | Copies the source's shards before the move |
//! | `copy_garbage` | | Deletes the copies of deleted objects |
//!
//! `docs/design/moves.md` explains why a move is safe.

pub(crate) mod commands;
mod condition;
mod copy;
mod copy_garbage;
pub(crate) mod coverage;
mod drain_steps;
mod mover;
mod pass_progress;
mod planner;
mod record;
mod report;
mod set_creation;
mod set_planner;
mod spare;
mod survey;
mod timers;
