//! Tells a node whether its previous process wrote all of its audit lines.

use std::fs::File;
use std::io;
use std::path::Path;

/// A file beside the audit log that is empty unless a process may have unwritten lines. Its state is
/// its length, which can change on a full file system too.
pub struct AuditMarker(File);

impl AuditMarker {
    /// Calls `report_gap` if the marker is still set.
    pub fn set_marker(
        audit_path: &Path,
        node_name: &str,
        report_gap: impl FnOnce(),
    ) -> io::Result<Self> {
        let path = audit_path.with_file_name(format!(".barrow-audit-{node_name}"));
        let file = File::options().append(true).create(true).open(path)?;
        if file.metadata()?.len() > 0 {
            report_gap();
        }
        file.set_len(1)?;
        file.sync_all()?;
        Ok(Self(file))
    }

    pub fn clear_marker(&self) {
        // A failure only causes a needless report of a gap.
        _ = self.0.set_len(0);
    }
}
