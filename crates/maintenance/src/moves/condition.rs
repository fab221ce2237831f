//! What the disk of a member can do. Every decision on a move starts from this.

use barrow_disk::DiskState;
use barrow_protocol::reports::DiskStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DiskCondition {
    /// It serves and passes its probes. It may be slow, or have only its reserve left.
    Working,
    /// It needs only time.
    CatchingUp { is_blank: bool, serves_reads: bool },
    /// It needs only space. A spare of its size would fill up too.
    Full { serves_reads: bool },
    /// It serves reads, but has a fault that space would not end.
    ReadOnly,
    /// Its node has yet to open it.
    Opening,
    /// It hangs, is closed, or cannot catch up, or its node does not report it.
    Down,
}

impl DiskCondition {
    pub fn from_status(status: Option<&DiskStatus>) -> Self {
        let Some(disk) = status.filter(|disk| !disk.is_stalled) else { return Self::Down };
        let serves_reads = disk.state == DiskState::Serving || disk.serves_only_reads;
        match disk.state {
            _ if disk.is_working() => Self::Working,
            DiskState::Blank | DiskState::CatchingUp if disk.error.is_none() => {
                Self::CatchingUp { is_blank: disk.state == DiskState::Blank, serves_reads }
            }
            // A lack of space is not among those errors.
            _ if disk.is_full && !disk.has_recent_errors => Self::Full { serves_reads },
            _ if serves_reads => Self::ReadOnly,
            DiskState::Opening => Self::Opening,
            _ => Self::Down,
        }
    }

    /// Returns whether a spare should take over if this lasts.
    pub fn is_out_of_service(self) -> bool {
        matches!(self, Self::ReadOnly | Self::Opening | Self::Down)
    }

    /// Returns whether a move takes a disk from the set that its reads can still use.
    pub fn serves_reads(self) -> bool {
        match self {
            Self::Working | Self::ReadOnly => true,
            Self::CatchingUp { serves_reads, .. } | Self::Full { serves_reads } => serves_reads,
            Self::Opening | Self::Down => false,
        }
    }

    /// Returns whether the mover may start a drain by itself.
    pub fn is_drainable(self) -> bool {
        matches!(self, Self::Working | Self::Full { serves_reads: true })
    }
}
