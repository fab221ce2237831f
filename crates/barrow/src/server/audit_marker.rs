//! Tells a node whether its previous process wrote all of its audit lines.

use std::fs::File;
use std::io;
use std::path::Path;

/// A file that is empty unless a process may have unwritten lines. Its state is
/// its length, which can change on a full file system too.
pub struct AuditMarker(File);

impl AuditMarker {
    /// Also returns whether the marker in `directory` was still set.
    pub fn set_marker(directory: &Path, node_name: &str) -> io::Result<(Self, bool)> {
        let path = directory.join(format!(".barrow-audit-{node_name}"));
        let file = File::options().append(true).create(true).open(path)?;
        let was_set = file.metadata()?.len() > 0;
        file.set_len(1)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok((Self(file), was_set))
    }

    pub fn clear_marker(&self) {
        // A failure only causes a needless report of a gap.
        _ = self.0.set_len(0);
    }
}
