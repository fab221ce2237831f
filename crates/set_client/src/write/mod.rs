//! Writes one part: open, stage, commit, mark, acknowledge.
//!
//! `attempt` runs the protocol's steps on a `fanout`, which has a `buffer` and a `sender` for each of
//! the 12 shards, and `streams` makes the decisions about them. Afterwards, `resolve` applies the
//! rules of [`barrow_protocol::versions`] to find the attempt that won.
//!
//! # Steps
//!
//! - **Open.** The gateway proposes a version, and waits for 9 answers. If one has another attempt,
//!   it opens again as a *replacement* above that. Each disk registers the attempt, then reports
//!   its other attempts of the part, uncommitted ones included.
//! - **Send.** The gateway reads, hashes and encodes the body, and sends it in frames. Each disk
//!   collects the shard in memory, and writes long ones to a temporary file in extents.
//! - **Stage.** The gateway verifies the body's length, signature and checksums, refuses a stale
//!   request, and waits for 9 answers. Each disk writes the rest and the footer, and fsyncs the
//!   file with its group.
//! - **Commit.** The gateway waits for 9 answers. Each disk renames the file into the upload's
//!   directory and fsyncs the directory.
//! - **Mark.** The gateway waits for 9 answers. Each disk stores an empty marker file, which says
//!   that the attempt has won. It refuses if under 9 of the disks that committed are still in the
//!   same start.
//! - **Acknowledge.** The gateway reads the key's register, which must show the upload open, and
//!   the part's inventories. If other content has overtaken the attempt, it stores a higher
//!   marker and repeats this step, or refuses the request.
//!
//! A request that fails before Commit is sent never takes effect, and gets 503, 507 or a 4xx. A
//! later failure gets 500, or `NoSuchUpload` if the upload has ended, and that attempt may win.
//!
//! Two cases need fewer round trips:
//!
//! - **The first attempt of a part** has no earlier body to hide. It stages and commits in one
//!   step, and wins even if its client leaves.
//! - **PutObject** has no Mark step, and up to 2 MiB no Open step either, because no other request
//!   knows its upload id. A larger one opens only to learn the disks' delay.
//!
//! A stream that opens after the version was chosen, and finds a version that the first 9 did not
//! report, is dropped. It could otherwise help a paused attempt to outrank its own retry.
//!
//! # Stale requests
//!
//! The gateway holds a stale request for 1 s, stores a refusal on 9 disks, and answers 503. A
//! request with the refused content from a later second is accepted, so a wrong client clock
//! costs one retry. A request whose connection closes within that second leaves no refusal.
//! `ordering` has these steps.

pub(crate) mod attempt;
pub(crate) mod body;
pub(crate) mod buffer;
pub(crate) mod commit;
pub(crate) mod fanout;
pub(crate) mod ordering;
pub(crate) mod records;
pub(crate) mod request;
pub(crate) mod resolve;
pub(crate) mod sender;
pub(crate) mod streams;
