//! Decides from its label whether a disk may be opened, and learns what the label knows.

use barrow_disk::{DiskState, Label, LabelFields, VolumeContents};
use barrow_placement::ClusterMap;
use barrow_protocol::records::ExpansionRecord;
use barrow_types::encoding::{Versioned, decode_value, encode_value};
use barrow_types::version::ClusterVersion;
use barrow_types::{Incarnation, MemberIndex, Membership, Role, SetId};

use super::{ClosedDisk, DiskSlot, OpenMember};

/// Returns the set and the member whose files a disk has. `map` is the one in its `label`.
pub fn get_labelled_position(label: &Label, map: &ClusterMap) -> (SetId, MemberIndex) {
    (label.optional.set.unwrap_or_else(|| map.locate_disk(label.disk).0), label.member)
}

fn refuse_as_foreign(reason: impl ToString) -> ClosedDisk {
    ClosedDisk::new(DiskState::Foreign, reason)
}

impl<O: OpenMember> DiskSlot<O> {
    /// Adopts the version and the retirements in the disk's label. Returns the label and its map, if
    /// the disk is of this cluster.
    pub async fn load_label(&self) -> Option<(Label, ClusterMap)> {
        let contents = self.get_io().inspect_volume().await.ok()?;
        _ = self.check_contents(&contents);
        let VolumeContents::Labelled(label) = contents else { return None };
        let map = ClusterMap::from_bytes(&label.cluster_map).ok()?;
        (map.cluster_id == self.cluster.map.cluster_id).then_some((label, map))
    }

    /// Returns what the volume has, and adopts everything in its label. Fails if the volume must not
    /// be written.
    pub async fn inspect_contents(&self) -> Result<VolumeContents, ClosedDisk> {
        let contents = self.get_io().inspect_volume().await?;
        self.check_contents(&contents)?;
        if let VolumeContents::Labelled(label) = &contents {
            self.adopt_moves(label);
        }
        Ok(contents)
    }

    /// Adopts the moves in `label`. The node must have learned the retirements first: a disk from
    /// before a reset or a format may know moves that the cluster has lost, and that no longer hold.
    pub fn adopt_moves(&self, label: &Label) {
        let LabelFields { membership, expansions, .. } = &label.optional;
        if membership.is_empty() || self.find_label_conflict(label).is_some() {
            return;
        }
        let get_generation = |(set, _)| self.cluster.get_retirements().get_generation(set);
        if self.read_position(label).ok().map(get_generation) != Some(label.generation) {
            return;
        }
        let records: Vec<ExpansionRecord> =
            decode_value("expansions", expansions).unwrap_or_default();
        // A conflict with this node's configuration stops the node.
        _ = (1..)
            .zip(&records)
            .try_for_each(|(number, record)| self.cluster.adopt_expansion(number, record));
        self.cluster.adopt_membership(membership);
    }

    pub fn read_position(&self, label: &Label) -> Result<(SetId, MemberIndex), ClosedDisk> {
        let map = ClusterMap::from_bytes(&label.cluster_map).map_err(refuse_as_foreign)?;
        Ok(get_labelled_position(label, &map))
    }

    /// Adopts the version and the retirements in a label. Fails if `contents` must not be written.
    fn check_contents(&self, contents: &VolumeContents) -> Result<(), ClosedDisk> {
        match contents {
            VolumeContents::Labelled(label) => {
                if let Some(conflict) = self.find_label_conflict(label) {
                    return Err(refuse_as_foreign(conflict));
                }
                let versions = &self.cluster.versions;
                versions.merge_version(label.cluster_version).map_err(refuse_as_foreign)?;
                self.cluster.adopt_retirements(&label.retirements);
                Ok(())
            }
            VolumeContents::Unknown(reason) => Err(refuse_as_foreign(reason)),
            VolumeContents::Blank { is_mount_point: false }
                if self.cluster.config.storage.require_mount_point =>
            {
                let reason =
                    "the directory is not a mount point, and storage.require_mount_point is true";
                Err(ClosedDisk::new(DiskState::Unmounted, reason))
            }
            VolumeContents::Blank { .. } => Ok(()),
        }
    }

    /// Returns the stored label, or a new one for a blank disk. Fails if `contents` must not be
    /// written as the member of `role`.
    pub(super) fn choose_label(
        &self,
        contents: VolumeContents,
        role: Role,
    ) -> Result<Label, ClosedDisk> {
        self.check_contents(&contents)?;
        let VolumeContents::Labelled(label) = contents else { return Ok(self.create_label(role)) };
        match self.read_position(&label)? {
            position if position == (role.set, role.member) => Ok(label),
            (set, member) => {
                Err(refuse_as_foreign(format!("it has files of member {member} of set {}", set.0)))
            }
        }
    }

    pub(super) fn create_label(&self, role: Role) -> Label {
        let cluster = &self.cluster;
        let retirements = cluster.get_retirements();
        let mut optional = LabelFields {
            membership: Membership::clone(&cluster.get_membership()),
            ..LabelFields::default()
        };
        if role.epoch > 0 {
            optional.set = Some(role.set);
            optional.expansions = encode_value(&cluster.list_expansions());
        }
        Label {
            disk: self.id,
            member: role.member,
            incarnation: Incarnation(cluster.environment.generate_u64()),
            cluster_map: cluster.map.to_bytes(),
            cluster_version: ClusterVersion::OLDEST,
            generation: retirements.get_generation(role.set),
            retirements,
            optional,
        }
    }

    fn find_label_conflict(&self, label: &Label) -> Option<String> {
        let stored_map = match ClusterMap::from_bytes(&label.cluster_map) {
            Ok(stored_map) => stored_map,
            Err(error) => return Some(error.to_string()),
        };
        if label.disk == self.id {
            return self.cluster.map.find_conflict(&stored_map);
        }
        // A label has the map of the expansion that added its own node.
        self.cluster.map.find_extension_conflict(&stored_map).or_else(|| {
            let name = stored_map.get_disk_name(label.disk);
            let directory = self.cluster.config.disk_directories.get(&label.disk);
            let advice = directory.map(|directory| format!(", which belongs at {directory}"));
            Some(format!("the disk is labelled as {name}{}", advice.unwrap_or_default()))
        })
    }
}
