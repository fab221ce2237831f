//! The operator's commands, each repeated on random nodes until it has finished.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use barrow_admission::Admission;
use barrow_config::EXPORT_BUCKET;
use barrow_maintenance::{
    Administration, ResetRequest, RetirementError, SalvageEntry, SalvageState,
};
use barrow_protocol::records::{REVOCATIONS_REGISTER, RevocationRecord};
use barrow_types::{NodeId, SET_SIZE, SetGeneration, SetId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::keys::BUCKET_PREFIX;
use crate::wait::wait_until;
use crate::world::{Drive, World};

/// An old drive, and the node on which the operator mounts it.
pub type MountedDrive = (NodeId, Drive);

/// Runs `call` on `node`. It continues there even if the operator stops waiting.
async fn call_node<T: Send + 'static, F>(
    world: &World,
    node: NodeId,
    call: impl FnOnce(Arc<Administration>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, RetirementError>> + Send + 'static,
{
    let endpoint = world.get_endpoint(node);
    let result = endpoint.process.run_task(call(endpoint.node.administration.clone())).await;
    Ok(result.context("the node has stopped")??)
}

/// What the commands for one loss have observed.
pub struct ResetOutcome {
    start: Instant,
    /// The sets that have too few old drives for their keys.
    pub empty_sets: Vec<SetId>,
    generations: RefCell<BTreeMap<SetId, SetGeneration>>,
    /// The `first_omitted_keys` of all reports. A crash that may have lost a report adds the empty key.
    first_omitted_keys: Arc<Mutex<Vec<(SetId, String)>>>,
}

impl ResetOutcome {
    pub fn new(start: Instant, empty_sets: Vec<SetId>) -> Self {
        Self {
            start,
            empty_sets,
            generations: RefCell::default(),
            first_omitted_keys: Arc::default(),
        }
    }

    fn has_had_full_drive(&self, world: &World, set: SetId) -> bool {
        world.sets[set.0 as usize].drives.iter().any(|drive| drive.has_been_full_since(self.start))
    }

    /// Returns the sets and the first keys that they may lack. Fails if such a set had no full drive.
    pub fn check_omitted_keys(&self, world: &World) -> Result<Vec<(SetId, String)>> {
        let keys = self.first_omitted_keys.lock().clone();
        let invalid = keys.iter().find(|(set, _)| !self.has_had_full_drive(world, *set));
        ensure!(
            invalid.is_none(),
            "a reset has omitted keys from {invalid:?} without a full drive"
        );
        Ok(keys)
    }
}

/// The command uses a node of the last expansion.
fn choose_newest_node(world: &World) -> NodeId {
    let newest_set = world.list_installed_sets().last().expect("a set is installed");
    newest_set.get_node(world.random.generate_in(..SET_SIZE))
}

pub fn create_reset_request(set: SetId) -> ResetRequest {
    ResetRequest { sets: [set].into(), ..ResetRequest::default() }
}

/// Checks that a reset of `sets` refuses for lack of the cluster records, and retires no drive.
pub async fn check_refusal(world: &World, sets: &[SetId]) -> Result<()> {
    let list_retired_paths = || {
        let drives = world.sets.iter().flat_map(|set| &set.drives);
        let paths = drives.flat_map(|drive| drive.list_files().into_keys());
        Vec::from_iter(paths.filter(|path| path.starts_with("retired/") || path == "label"))
    };
    let paths = list_retired_paths();
    wait_until("the reset refuses", async || {
        let request = create_reset_request(world.random.choose_item(sets));
        let reset = async move |node: Arc<Administration>| node.reset_sets(&request).await;
        let Err(error) = call_node(world, choose_newest_node(world), reset).await else {
            bail!("a reset has succeeded without the cluster records");
        };
        let is_refusal =
            matches!(error.downcast_ref(), Some(RetirementError::ClusterRecordsUnknown));
        Ok(if is_refusal { Ok(()) } else { Err(error) })
    })
    .await?;
    ensure!(list_retired_paths() == paths, "a reset that was refused has retired a drive");
    Ok(())
}

/// Each successor must have `revoked_keys` at once, and be the only one that its set activates.
pub async fn reset_sets(
    world: &World,
    sets: &[SetId],
    mounted: &[MountedDrive],
    revoked_keys: &[String],
    outcome @ ResetOutcome { generations, first_omitted_keys, .. }: &ResetOutcome,
) -> Result<()> {
    wait_until("the lost sets are reset", async || {
        let mut progress = Ok(());
        for &set in sets {
            // A command with mounted drives must name every lost set.
            let ids =
                if mounted.is_empty() { [set].into() } else { sets.iter().copied().collect() };
            let paths = mount_drives(world, mounted);
            let request = ResetRequest { sets: ids, paths, ..ResetRequest::default() };
            let reset = |node| {
                run_reset(
                    node,
                    set,
                    request,
                    sets.to_vec(),
                    outcome.empty_sets.clone(),
                    first_omitted_keys.clone(),
                )
            };
            let result = call_node(world, choose_newest_node(world), reset).await;
            if result.as_ref().is_err_and(|error| !error.is::<RetirementError>()) {
                let full_sets = sets.iter().filter(|&&set| outcome.has_had_full_drive(world, set));
                first_omitted_keys.lock().extend(full_sets.map(|&set| (set, String::new())));
            }
            tracing::info!(set = set.0, ?result, "reset-set");
            match result {
                Ok(None) => progress = Err(anyhow!("set {} waits for another", set.0)),
                Ok(Some((generation, RevocationRecord { key_ids, .. }))) => {
                    let first = *generations.borrow_mut().entry(set).or_insert(generation);
                    ensure!(
                        generation == first,
                        "the active successor of set {} was retired",
                        set.0
                    );
                    let missing = revoked_keys.iter().find(|&id| !key_ids.contains(id));
                    ensure!(missing.is_none(), "set {} lacks the revocation of {missing:?}", set.0);
                }
                Err(error) => progress = Err(error),
            }
        }
        Ok(progress)
    })
    .await
}

/// Returns the generation and the revoked keys of the successor `id`, if that is active. If `request`
/// is refused for lack of space, or for the old drives of one of `empty_sets`, it accepts an omission of
/// keys for all `lost_sets`.
async fn run_reset(
    node: Arc<Administration>,
    id: SetId,
    request: ResetRequest,
    lost_sets: Vec<SetId>,
    empty_sets: Vec<SetId>,
    first_omitted_keys: Arc<Mutex<Vec<(SetId, String)>>>,
) -> Result<Option<(SetGeneration, RevocationRecord)>, RetirementError> {
    let result = match node.reset_sets(&request).await {
        Ok(report) => {
            let has_omission = !report.empty_sets.is_empty()
                || !report.incomplete_sets.is_empty()
                || !report.first_omitted_keys.is_empty();
            assert!(!has_omission, "a reset without omits_keys has omitted keys: {report:?}");
            Ok(report)
        }
        Err(error @ RetirementError::TooFewDatabases { set, .. })
            if !empty_sets.contains(&SetId(set)) =>
        {
            Err(error)
        }
        Err(
            RetirementError::TooFewDatabases { .. }
            | RetirementError::KeysTooLarge { .. }
            | RetirementError::ImportOutOfSpace { .. },
        ) => {
            let sets = BTreeSet::from_iter(lost_sets);
            node.reset_sets(&ResetRequest { sets, omits_keys: true, ..request }).await
        }
        Err(error) => Err(error),
    };
    first_omitted_keys.lock().extend(result.iter().flat_map(|it| it.first_omitted_keys.clone()));
    match result {
        Ok(report) if !report.activated_sets.contains(&id) => return Ok(None),
        Ok(_) | Err(RetirementError::SetNotLost { .. }) => {}
        Err(error) => return Err(error),
    }
    let set = node.cluster.get_set(id);
    Ok(Some((set.generation, set.read_register(REVOCATIONS_REGISTER).await?)))
}

/// Mounts each of `drives` on its node, and returns the paths.
pub fn mount_drives(world: &World, drives: &[MountedDrive]) -> Vec<String> {
    let mut paths = Vec::new();
    for (node, drive) in drives {
        // Every node looks in each path, and another may still have an earlier drive mounted.
        let path = format!("old{}", world.random.generate_in(..usize::MAX));
        let endpoint = world.get_endpoint(*node);
        let volume = drive.mount_volume(endpoint.process);
        endpoint.node.old_disks.mount_volume(&path, volume);
        paths.push(path);
    }
    paths
}

pub async fn salvage_drives(world: &World, drives: &[MountedDrive], exports: bool) -> Result<()> {
    wait_until("the salvage has finished", async || {
        let (node, paths) = (world.choose_node(), mount_drives(world, drives));
        let admission = world.get_endpoint(node).admission;
        let salvage = async move |node: Arc<Administration>| {
            // A loss can also concern earlier exports.
            run_salvage(&node, &paths, EXPORT_BUCKET, false, admission.get_admission()).await?;
            run_salvage(&node, &paths, BUCKET_PREFIX, exports, admission.get_admission()).await
        };
        Ok(call_node(world, node, salvage).await)
    })
    .await
}

pub async fn run_salvage(
    node: &Administration,
    paths: &[String],
    prefix: &str,
    exports: bool,
    admission: &Admission,
) -> Result<(), RetirementError> {
    let is_pending = |entry: &SalvageEntry| {
        matches!(entry.state, SalvageState::Restorable | SalvageState::Exportable)
    };
    for source in &node.find_salvage_sources(paths).await?.sources {
        let mut next_start = Some(prefix.to_owned());
        while let Some(start) = next_start.filter(|start| start.starts_with(prefix)) {
            let page = node.list_salvage_entries(source, &start, exports).await?;
            for entry in
                page.entries.into_iter().filter(|entry| entry.key.bucket.starts_with(prefix))
            {
                let mut entries = vec![entry.clone()];
                while entries.iter().any(is_pending) {
                    entries = node.salvage_key(source, &entry.key, exports, admission).await?;
                }
                tracing::info!(?entries, "salvage");
            }
            next_start = page.next_start;
        }
    }
    Ok(())
}

pub async fn erase_retired_data(world: &World, sets: &[SetId]) -> Result<()> {
    for &set in sets {
        let erase = async || {
            Ok(call_node(world, world.choose_node(), async move |it| {
                it.erase_retired_data(set).await
            })
            .await)
        };
        wait_until("the old data is erased", erase).await?;
        let mut paths =
            world.sets[set.0 as usize].drives.iter().flat_map(|it| it.list_files().into_keys());
        let remainder = paths.find(|path| path.starts_with("retired/"));
        ensure!(remainder.is_none(), "the erasure has left {remainder:?}");
    }
    Ok(())
}
