//! The audit log's lines for changes of the hardware layout.

use std::fmt::Display;

/// Records a change of the nodes or disks that has taken effect. `change` is a verb and a noun, such
/// as `replace_disk`, and `description` names the hardware. Call it on the node that makes the change.
pub fn audit_layout_change(change: &'static str, description: impl Display) {
    tracing::info!(
        target: "audit",
        operation = "ChangeLayout",
        outcome = "succeeded",
        change,
        %description,
    );
}
