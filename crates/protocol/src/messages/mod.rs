//! The requests between nodes. Each implements one trait of [`crate::envelope`], which names its
//! method and its reply. `routes.rs` in the `node` crate assigns each to its handler.

mod administration;
mod admission;
mod catch_up;
mod checks;
mod completion;
mod delivery;
mod expansion;
mod garbage;
mod hints;
mod listing;
mod moves;
mod placement;
mod quotas;
mod read;
mod registers;
mod repair;
mod retirement;
mod salvage;
mod stop_check;
mod upgrade;
mod write;

pub use administration::*;
pub use admission::*;
pub use catch_up::*;
pub use checks::*;
pub use completion::*;
pub use delivery::*;
pub use expansion::*;
pub use garbage::*;
pub use hints::*;
pub use listing::*;
pub use moves::*;
pub use placement::*;
pub use quotas::*;
pub use read::*;
pub use registers::*;
pub use repair::*;
pub use retirement::*;
pub use salvage::*;
pub use stop_check::*;
pub use upgrade::*;
pub use write::*;
