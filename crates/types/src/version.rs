//! The cluster version, which makes upgrades rolling.
//!
//! One number covers the node-to-node protocol and all stored formats. A release that changes any
//! of them raises [`NEWEST_VERSION`] and names each change as a [`Feature`]. A node uses a feature
//! only once [`NodeVersions::has_feature`] returns true. Until then, it sends only messages and
//! records that the previous release understands.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The version of the previous release. This program reads the stored data of all earlier versions,
/// but neither writes those formats nor connects to their programs.
pub const OLDEST_VERSION: u16 = 5;
pub const NEWEST_VERSION: u16 = 6;

/// A message, stored format or rule that the programs of [`OLDEST_VERSION`] do not understand.
///
/// Once `OLDEST_VERSION` reaches the version of a feature, delete the feature and the code that runs
/// without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature {
    first_version: u16,
}

impl Feature {
    /// The call `ReadNodeClock`.
    pub const NODE_CLOCKS: Self = Self { first_version: 6 };
    /// The clock record has the sum of its setbacks.
    pub const CLOCK_SETBACKS: Self = Self { first_version: 6 };
    /// The marker of a drain's copy names the generation of its set.
    pub const COPY_GENERATIONS: Self = Self { first_version: 6 };
    /// The message that erases the old data of one set, on a disk of any set.
    pub const ERASURE_BY_SET: Self = Self { first_version: 6 };
    /// Versions have the stamps of replication, and its rules have epochs.
    pub const REPLICATION_STAMPS: Self = Self { first_version: 6 };
    /// A move may have the causes `Abandonment` and `Reuse`, the move record lists the disks that are
    /// given up, and the shards on former disks count for the parts of open uploads.
    pub const ABANDONED_DISKS: Self = Self { first_version: 6 };
    /// A key's record has the source versions of its last copies.
    pub const COPY_SOURCES: Self = Self { first_version: 6 };
    /// The call `ListHintedMembers`.
    pub const HINT_SEARCH: Self = Self { first_version: 6 };
    /// The call `RelaySurvey`.
    pub const RELAYED_SURVEYS: Self = Self { first_version: 6 };
    /// The call `AttemptDelivery`.
    pub const DELEGATED_DELIVERY: Self = Self { first_version: 6 };
    /// The call `RebuildShards`.
    pub const DELEGATED_REBUILDS: Self = Self { first_version: 6 };
    /// The blank target of a move may copy the registers of its source.
    pub const SOURCE_AS_PEER: Self = Self { first_version: 6 };
}

/// What the nodes have agreed on. Every disk label stores it, and neither number ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// A program without this version refuses the disk, and its peers refuse it.
    pub required: u16,
    /// The version that nodes write. It rises once 8 disks of every set require that version.
    pub write: u16,
}

impl ClusterVersion {
    pub const OLDEST: Self = Self { required: OLDEST_VERSION, write: OLDEST_VERSION };

    pub fn has_feature(self, feature: Feature) -> bool {
        self.write >= feature.first_version
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cluster version {required} is required, but this program has up to version {newest}")]
pub struct UnsupportedClusterVersion {
    required: u16,
    newest: u16,
}

/// A cheap handle to one node's view, which its transport and its store share.
#[derive(Clone, Debug)]
pub struct NodeVersions {
    newest: u16,
    required: Arc<AtomicU16>,
    write: Arc<AtomicU16>,
    changes: watch::Sender<()>,
    older_call_count: Arc<AtomicU64>,
}

impl Default for NodeVersions {
    fn default() -> Self {
        Self::with_newest(NEWEST_VERSION)
    }
}

impl NodeVersions {
    pub fn with_newest(newest: u16) -> Self {
        let [required, write] = [OLDEST_VERSION; 2].map(|version| Arc::new(version.into()));
        Self {
            newest,
            required,
            write,
            changes: watch::Sender::default(),
            older_call_count: Arc::default(),
        }
    }

    pub fn get_newest_version(&self) -> u16 {
        self.newest
    }

    /// Returns a version that every node in any quorum can read, now and later.
    pub fn get_write_version(&self) -> u16 {
        self.write.load(Ordering::SeqCst)
    }

    /// Returns whether this node may use `feature`. The result never changes back to false, but
    /// other nodes may already use the feature while it is still false here.
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.get_cluster_version().has_feature(feature)
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        // `write` is raised last and loaded first, so it never exceeds `required`.
        let write = self.get_write_version();
        ClusterVersion { required: self.required.load(Ordering::SeqCst), write }
    }

    /// Adopts the higher numbers of `version`, which comes from a label or a peer.
    pub fn merge_version(&self, version: ClusterVersion) -> Result<(), UnsupportedClusterVersion> {
        if version.required > self.newest {
            return Err(UnsupportedClusterVersion {
                required: version.required,
                newest: self.newest,
            });
        }
        let previous_required = self.required.fetch_max(version.required, Ordering::SeqCst);
        let previous_write = self.write.fetch_max(version.write, Ordering::SeqCst);
        if previous_required < version.required || previous_write < version.write {
            self.changes.send_replace(());
        }
        Ok(())
    }

    /// The receiver is notified whenever either number rises.
    pub fn subscribe_to_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns whether this node still serves a peer whose program has up to `newest_version`.
    pub fn accepts_peer(&self, newest_version: u16) -> bool {
        newest_version >= self.required.load(Ordering::SeqCst)
    }

    /// Records a call from a peer whose program has up to `newest_version`.
    pub fn record_call(&self, newest_version: u16) {
        if newest_version < self.newest {
            self.older_call_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns how many calls this node has received from programs older than its own.
    pub fn get_older_call_count(&self) -> u64 {
        self.older_call_count.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RAISED: ClusterVersion =
        ClusterVersion { required: NEWEST_VERSION, write: NEWEST_VERSION };

    #[test]
    fn neither_number_falls() {
        let versions = NodeVersions::default();
        assert!(versions.accepts_peer(OLDEST_VERSION));
        versions.merge_version(RAISED).unwrap();
        versions.merge_version(ClusterVersion::OLDEST).unwrap();
        assert_eq!(versions.get_cluster_version(), RAISED);
        assert!(!versions.accepts_peer(OLDEST_VERSION));
    }

    #[test]
    fn feature_needs_the_write_version() {
        let feature = Feature { first_version: NEWEST_VERSION };
        let versions = NodeVersions::default();
        versions.merge_version(ClusterVersion { write: OLDEST_VERSION, ..RAISED }).unwrap();
        assert!(!versions.has_feature(feature));
        versions.merge_version(RAISED).unwrap();
        assert!(versions.has_feature(feature));
    }

    #[test]
    fn subscriber_is_notified_only_if_a_number_rises() {
        let versions = NodeVersions::default();
        let required = ClusterVersion { write: OLDEST_VERSION, ..RAISED };
        for (version, expected) in [(required, true), (required, false), (RAISED, true)] {
            let changes = versions.subscribe_to_changes();
            versions.merge_version(version).unwrap();
            assert_eq!(changes.has_changed().unwrap(), expected);
        }
    }

    #[test]
    fn an_unknown_version_is_not_adopted() {
        let versions = NodeVersions::with_newest(OLDEST_VERSION);
        assert!(versions.merge_version(RAISED).is_err());
        assert_eq!(versions.get_cluster_version(), ClusterVersion::OLDEST);
    }
}
