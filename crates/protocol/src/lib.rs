//! Every message between nodes and every replicated record, with its versions. It does no I/O.
//!
//! | Module | Contents |
//! |---|---|
//! | [`envelope`] | How a request names its method and its addressee, and how a reply is framed |
//! | [`messages`] | The requests and replies, by family |
//! | [`records`] | The values of the registers, as state machines, and their index entries |
//! | [`versions`] | The rules that decide which attempt of a part wins |
//! | [`selection`] | The index keys that a listing covers |
//! | [`load`] | What a set offers to a new upload |
//! | [`reports`] | What status and the admin commands show |
//! | [`usage`] | What each bucket stores |

pub mod envelope;
mod error;
pub mod load;
pub mod messages;
pub mod records;
pub mod reports;
pub mod selection;
pub mod usage;
pub mod versions;

pub use error::*;
