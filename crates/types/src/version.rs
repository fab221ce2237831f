//! The cluster version, which makes upgrades rolling.
//!
//! One number covers the node-to-node protocol and all stored formats. A release that changes any
//! of them raises [`NEWEST_VERSION`], and uses the change only once
//! [`NodeVersions::get_write_version`] has reached that number. Until then it sends the old
//! messages and leaves the new fields of a record unset. A record without them is encoded in its
//! previous version, so a node that learns late of the write version drops no field.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use serde::{Deserialize, Serialize};

/// The oldest version that this program can write and speak. It reads stored data of version 1.
pub const OLDEST_VERSION: u16 = 2;
pub const NEWEST_VERSION: u16 = 3;

/// What the nodes have agreed on. Every disk label stores it, and neither number ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// A program without this version refuses the disk. It rises once every node has that version.
    pub required: u16,
    /// The version that nodes write. It rises once every disk's label requires that version.
    pub write: u16,
}

impl ClusterVersion {
    pub const OLDEST: Self = Self { required: OLDEST_VERSION, write: OLDEST_VERSION };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// The newest version of the node's program.
    pub newest: u16,
    /// The lowest version in the node's labels, or `None` unless all its disks are open.
    pub stored: Option<ClusterVersion>,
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
}

impl Default for NodeVersions {
    fn default() -> Self {
        Self::with_newest(NEWEST_VERSION)
    }
}

impl NodeVersions {
    pub fn with_newest(newest: u16) -> Self {
        let [required, write] = [OLDEST_VERSION; 2].map(|version| Arc::new(version.into()));
        Self { newest, required, write }
    }

    pub fn get_newest_version(&self) -> u16 {
        self.newest
    }

    /// Returns a version that every node can read, now and later.
    pub fn get_write_version(&self) -> u16 {
        self.write.load(Ordering::SeqCst)
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        // `write` is raised last and loaded first, so it never exceeds `required`.
        let write = self.get_write_version();
        ClusterVersion { required: self.required.load(Ordering::SeqCst), write }
    }

    /// Adopts the higher numbers of `version`, which comes from a label.
    pub fn merge_version(&self, version: ClusterVersion) -> Result<(), UnsupportedClusterVersion> {
        if version.required > self.newest {
            return Err(UnsupportedClusterVersion {
                required: version.required,
                newest: self.newest,
            });
        }
        self.required.fetch_max(version.required, Ordering::SeqCst);
        self.write.fetch_max(version.write, Ordering::SeqCst);
        Ok(())
    }

    /// Raises the version as far as `reports` allow. They have one entry for each node of the
    /// cluster, which is `None` if the node did not answer.
    pub fn merge_reports(
        &self,
        reports: &[Option<VersionReport>],
    ) -> Result<(), UnsupportedClusterVersion> {
        // `None` is less than any number, so a missing report prevents the rise.
        let find_lowest = |get_number: fn(VersionReport) -> Option<u16>| {
            let lowest = reports.iter().map(|report| report.and_then(get_number)).min();
            lowest.flatten().unwrap_or(OLDEST_VERSION)
        };
        let agreed = ClusterVersion {
            required: find_lowest(|report| Some(report.newest)),
            write: find_lowest(|report| Some(report.stored?.required)),
        };
        let mut versions = reports.iter().filter_map(|report| (*report)?.stored).chain([agreed]);
        versions.try_for_each(|version| self.merge_version(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: u16 = OLDEST_VERSION;
    const NEW: u16 = OLDEST_VERSION + 1;

    fn create_report(newest: u16, required: u16, write: u16) -> Option<VersionReport> {
        Some(VersionReport { newest, stored: Some(ClusterVersion { required, write }) })
    }

    #[test]
    fn each_number_rises_only_on_the_report_of_every_node() {
        let (upgraded, prepared) = (create_report(NEW, OLD, OLD), create_report(NEW, NEW, OLD));
        let with_closed_disk = Some(VersionReport { newest: NEW, stored: None });
        for (reports, required, write) in [
            ([upgraded, create_report(OLD, OLD, OLD)], OLD, OLD),
            ([upgraded, None], OLD, OLD),
            ([upgraded, upgraded], NEW, OLD),
            ([prepared, upgraded], NEW, OLD),
            ([prepared, None], NEW, OLD),
            ([prepared, with_closed_disk], NEW, OLD),
            ([prepared, prepared], NEW, NEW),
            ([create_report(NEW, NEW, NEW), None], NEW, NEW),
        ] {
            let versions = NodeVersions::with_newest(NEW);
            versions.merge_reports(&reports).unwrap();
            let expected = ClusterVersion { required, write };
            assert_eq!(versions.get_cluster_version(), expected, "{reports:?}");
            versions.merge_reports(&[None, upgraded]).unwrap();
            assert_eq!(versions.get_cluster_version(), expected, "{reports:?}");
        }
    }

    #[test]
    fn an_unknown_version_is_not_adopted() {
        let versions = NodeVersions::with_newest(OLD);
        assert!(versions.merge_reports(&[create_report(NEW, NEW, NEW)]).is_err());
        assert_eq!(versions.get_cluster_version(), ClusterVersion::OLDEST);
    }
}
