//! A disk's side of a reset.
//!
//! A reset locks all 12 disks of its set before it reads their state, and changes a disk only while
//! it has the lock. Any other reset may take a lock away, and a restart releases it.

use std::collections::BTreeSet;

use barrow_disk::{DiskError, DiskResult, ReadOnlyDisk, SpareMarker, VolumeContents};
use barrow_protocol::messages::{ResetAttempt, ResetDiskState, RetireDisk};
use barrow_protocol::records::{RETIREMENTS_REGISTER, decode_record};
use barrow_types::{Retirements, Role, SetGeneration, SetId};

use super::{ClosedDisk, DiskSlot, OpenMember};

impl From<ClosedDisk> for DiskError {
    fn from(ClosedDisk { state, reason, .. }: ClosedDisk) -> Self {
        reason.map_or(Self::NotServing(state), Self::Io)
    }
}

impl<O: OpenMember> DiskSlot<O> {
    fn require_role(&self) -> DiskResult<Role> {
        let reason = "its member has moved to another disk; repeat the command";
        self.get_role().ok_or_else(|| DiskError::InvalidArgument(reason.into()))
    }

    /// Gives the lock to `attempt`. Fails unless the disk is open, or is refused only as retired.
    pub async fn lock_for_reset(&self, attempt: ResetAttempt) -> DiskResult<ResetDiskState> {
        let mut transition = self.transition.lock().await;
        let contents = self.get_contents();
        let is_retired = contents.as_ref().is_err_and(|closed| closed.is_retired);
        let member_generation = match contents {
            Ok(opening) => {
                let replica = opening.get_replica();
                replica.disk.check_open_for_writing()?;
                (!replica.disk.is_blank()).then_some(replica.set.generation)
            }
            Err(_) if is_retired => None,
            Err(closed) => return Err(closed.into()),
        };
        Ok(ResetDiskState {
            previous_attempt: transition.reset_attempt.replace(attempt),
            member_generation,
            is_retired,
            retirements: self.cluster.get_retirements(),
        })
    }

    /// Makes the disk a member of a successor, and releases the lock.
    pub async fn retire_disk(&self, call: RetireDisk) -> DiskResult<()> {
        self.cancel_on_abandonment(self.apply_retirement(call)).await
    }

    async fn apply_retirement(&self, call: RetireDisk) -> DiskResult<()> {
        let RetireDisk { attempt, generation, is_new_generation, .. } = call;
        let mut transition = self.transition.lock().await;
        let role = self.require_role()?;
        let is_superseded = self.find_set(role)?.generation > generation;
        if transition.reset_attempt.take_if(|holder| *holder == attempt).is_none() || is_superseded
        {
            let reason = "another reset has taken the disk's lock, or its node has restarted";
            return Err(DiskError::InvalidArgument(reason.into()));
        }
        let retirement = self.cluster.get_retirements().begin_successor(role.set, generation);
        self.cluster.adopt_retirements(&retirement);
        let contents = self.get_io().inspect_volume().await?;
        let is_labelled = matches!(contents, VolumeContents::Labelled(_));
        let mut label = match contents {
            VolumeContents::Labelled(label) if label.generation >= generation => return Ok(()),
            VolumeContents::Blank { .. } if !is_new_generation => return Ok(()),
            contents => self.choose_label(contents, role)?,
        };
        self.publish_contents(Err(ClosedDisk::OPENING));
        if let Some(disk) = &transition.disk {
            disk.close().await;
        }
        if !is_labelled {
            label.generation = self.read_stored_generation(role.set).await?;
        }
        self.get_io().retire_contents(label).await?;
        if is_new_generation {
            let (disk, set) = self.open_disk(role).await?;
            let disk = transition.disk.insert(disk);
            disk.close().await;
            if set.generation == generation {
                disk.format_blank_disk().await?;
            }
        }
        Ok(())
    }

    /// Returns the generation that the closed disk's own records name, or else the invalid one.
    async fn read_stored_generation(&self, set: SetId) -> DiskResult<SetGeneration> {
        let disk = ReadOnlyDisk::new(self.get_io(), "");
        let stored: Option<Retirements> = match disk.read_register(RETIREMENTS_REGISTER).await {
            Err(DiskError::NotFound | DiskError::Corrupt(_)) => None,
            // A blank database has no record yet, and is not from the first generation for that reason.
            Ok(state) if state.accepted.value.payload.body.is_empty() => {
                disk.read_starts().await?.map(|_| Retirements::default())
            }
            state => decode_record(&state?.accepted.value.payload).ok(),
        };
        Ok(stored.map_or(SetGeneration::INVALID, |it| it.get_generation(set)))
    }

    /// Examines of which sets the disk keeps files from before their resets, and returns whether it
    /// has any.
    pub async fn detect_retired_data(&self) -> DiskResult<bool> {
        let directories = self.list_retired_directories().await?;
        let mut sets = BTreeSet::from_iter(directories.into_iter().map(|(set, _)| set));
        sets.extend(self.find_retired_copy().await?);
        let has_retired_data = !sets.is_empty();
        *self.retired_sets.lock() = sets;
        Ok(has_retired_data)
    }

    /// Returns each subdirectory of `retired/` with the set that its label names. One without a
    /// readable label is from the set of the disk's current or last member.
    async fn list_retired_directories(&self) -> DiskResult<Vec<(SetId, String)>> {
        let (io, mut directories) = (self.get_io(), Vec::new());
        for directory in io.list_retired_directories().await? {
            let label = io.read_label(&directory).await.ok().flatten();
            let position = label.and_then(|label| self.read_position(&label).ok());
            let set = position.map(|(set, _)| set).or(self.get_role().map(|role| role.set));
            let set =
                set.or(self.cluster.get_membership().find_disk_move(self.id).map(|it| it.set));
            directories.extend(set.map(|set| (set, directory)));
        }
        Ok(directories)
    }

    /// Returns the set of the shards that this spare has copied for a drain, if that set has been reset
    /// since. The source of the drain may be among the disks that it has lost.
    pub async fn find_retired_copy(&self) -> DiskResult<Option<SetId>> {
        if self.get_role().is_some() {
            return Ok(None);
        }
        let Some(marker @ SpareMarker::Copy { set, generation, .. }) =
            self.get_io().read_spare_marker().await?
        else {
            return Ok(None);
        };
        let retirements = self.cluster.get_retirements();
        let record = self.cluster.get_known_move_record().unwrap_or_default();
        let is_retired = match generation {
            Some(generation) => generation < retirements.get_generation(set),
            None => {
                let drain = record.find_reservation(self.id);
                retirements.has_been_reset(set)
                    && !drain.is_some_and(|it| marker.is_copy_for(it.role))
            }
        };
        Ok(is_retired.then_some(set))
    }

    /// Deletes all files of the retired generations of `set`. A member of it that was refused as
    /// retired becomes blank.
    pub async fn erase_retired_data(&self, set: SetId) -> DiskResult<()> {
        self.cancel_on_abandonment(self.erase_retired_directories(set)).await
    }

    async fn erase_retired_directories(&self, set: SetId) -> DiskResult<()> {
        let directories = {
            let _transition = self.transition.lock().await;
            if self.cluster.get_retirements().is_pending(set) {
                return Err(DiskError::InvalidArgument("the set's reset has not finished".into()));
            }
            if let Some(role) = self.get_role().filter(|role| role.set == set)
                && self.get_contents().is_err_and(|closed| closed.is_retired)
            {
                let label = self.choose_label(self.get_io().inspect_volume().await?, role)?;
                if label.generation < self.find_set(role)?.generation {
                    self.get_io().retire_contents(label).await?;
                }
            }
            if self.find_retired_copy().await? == Some(set) {
                // The spare's worker then deletes the files.
                self.get_io().write_spare_marker(SpareMarker::Erasure).await?;
            }
            self.list_retired_directories().await?
        };
        for (_, directory) in directories.into_iter().filter(|&(owner, _)| owner == set) {
            self.get_io().erase_retired_directory(directory).await?;
        }
        let _transition = self.transition.lock().await;
        self.detect_retired_data().await.map(drop)
    }
}
