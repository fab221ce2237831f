//! What must hold. These functions read only what clients can see, and what they have done.

use barrow_protocol::records::{Version, select_destinations};

use super::Operation::{self, *};
use super::site::{
    KEY, SiteKind, create_destination, find_retention_end, find_write_time, is_held,
};
use super::world::{Event, World};
use crate::replication::findings::Finding;

pub type Violation = &'static str;

const ORDER_OPERATIONS: &[Operation] = &[Put, PutExcluded, AddMarker, Delete, Expire, Requeue];

fn require(condition: bool, violation: Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(violation) }
}

fn find_tag_time(version: &Version) -> Option<u64> {
    version.object.as_ref()?.attributes.tags["time"].parse().ok()
}

impl World<'_> {
    fn list_events<'a>(
        &'a self,
        operations: &'a [Operation],
    ) -> impl DoubleEndedIterator<Item = &'a Event> + Clone {
        self.events.iter().filter(|event| operations.contains(&event.operation))
    }

    fn list_copies(&self, index: usize, write_time: u64) -> Vec<Version> {
        let versions = self.sites[index].list_versions().into_iter();
        versions.filter(|version| find_write_time(version) == Some(write_time)).collect()
    }

    /// Returns the write time of the current object, or `None` if clients see none.
    fn find_current(&self, index: usize) -> Option<u64> {
        self.sites[index].record.copy_current().as_ref().and_then(find_write_time)
    }

    fn find_writer(&self, write_time: u64) -> usize {
        self.events.iter().find(|event| event.time == write_time).unwrap().site
    }

    fn has_deleted(&self, index: usize, write_time: u64) -> bool {
        self.list_events(&[Delete, Expire])
            .any(|it| (it.site, it.write_time) == (index, Some(write_time)))
    }

    fn is_selected(&self, source: usize, target: usize, version: &Version) -> bool {
        let rules = &self.sites[source].rules.replication;
        !version.is_expiry_marker()
            && select_destinations(rules, KEY, version.object.as_ref())
                .contains(&&create_destination(target))
    }

    fn has_differences(&self, source: usize, target: usize) -> bool {
        self.list_findings(source, target).iter().any(|it| matches!(it.1, Finding::Difference(..)))
    }

    /// Whether the sites have had stamps throughout.
    fn has_stamps(&self, source: usize, target: usize) -> bool {
        [source, target].iter().all(|&index| self.scenario.kinds[index] == SiteKind::Barrow)
    }

    /// Checks what a step of the worker of `source` has done to the `previous` versions of `target`.
    /// `is_outdated` if it has written after a change of the key that it has not seen.
    pub fn check_write(
        &self,
        source: usize,
        target: usize,
        previous: &[Version],
        is_outdated: bool,
    ) -> Result<(), Violation> {
        let versions = self.sites[target].list_versions();
        for (old, new) in previous.iter().zip(&versions) {
            let find_last_time = |operation, site: Option<usize>| {
                let is_match = |it: &&Event| {
                    it.write_time == find_write_time(old) && site.is_none_or(|site| site == it.site)
                };
                self.list_events(&[operation]).rfind(is_match).map(|event| event.time)
            };
            // Without stamps, a release can end a hold that a client of the remote has set later.
            let hold_time =
                find_last_time(Hold, Some(target)).filter(|_| self.has_stamps(source, target));
            let is_released = find_last_time(Release, None) > hold_time;
            require(
                !is_held(old) || is_held(new) || is_released,
                "a hold ends that no client has released",
            )?;
            require(find_retention_end(new) >= find_retention_end(old), "a retention shrinks")?;
            if find_retention_end(new) != find_retention_end(old) {
                self.check_new_retention(target, new)?;
            }
            let may_be_older = self.has_clock_errors
                || !self.has_stamps(source, target)
                || self.list_events(&[Requeue]).next().is_some();
            require(
                find_tag_time(new) >= find_tag_time(old) || may_be_older,
                "newer tags are overwritten",
            )?;
        }
        let Some(added) = versions.get(previous.len()) else { return Ok(()) };
        let write_time = find_write_time(added);
        let is_repeat =
            write_time.is_some() && previous.iter().any(|it| find_write_time(it) == write_time);
        if let Some(write_time) = write_time.filter(|_| !is_repeat && !self.scenario.has_failback) {
            // A repeat that is in flight can still return it, and so can a site that has had no stamps.
            let is_guarded = self.has_stamps(source, target)
                && !self.sites[target].rules.replication.is_empty()
                && self.list_events(&[DeleteRule]).next().is_none()
                && !self.list_events(&[Delete]).any(|it| {
                    it.site == source || !it.is_sequential && self.count_repeat_causes() > 1
                });
            require(
                !is_guarded || self.find_writer(write_time) != target,
                "a version returns that its origin has deleted",
            )?;
        }
        if is_repeat {
            let times = Vec::from_iter(versions.iter().filter_map(find_write_time));
            let repeat_count =
                (0..times.len()).filter(|&index| times[..index].contains(&times[index])).count();
            require(
                repeat_count <= self.count_repeat_causes(),
                "a version is duplicated without a cause",
            )?;
        }
        // MinIO ignores the condition of a delete marker.
        let is_unconditional = is_outdated && self.sites[target].kind == SiteKind::Minio;
        if let Some(covered) =
            previous.last().filter(|it| !it.has_arrived()).and_then(find_write_time)
            && (is_repeat || (write_time.is_none() && !is_unconditional))
            && !self.has_clock_errors
            && self.has_stamps(source, source)
        {
            // Whoever has seen the object may hide it again.
            let has_seen = |index| {
                !self.list_copies(index, covered).is_empty() || self.has_deleted(index, covered)
            };
            let is_later = self
                .list_events(&[Put, PutExcluded, AddMarker, Requeue])
                .any(|it| it.site != target && it.time > covered);
            let may_restore = has_seen(source) && self.sites[target].rules.replication.is_empty();
            require(
                is_later
                    || may_restore
                    || self.list_events(&[FailBack]).any(|it| it.time > covered),
                "a client's newer object is hidden",
            )?;
        }
        Ok(())
    }

    /// Replication has given `version` of `target` its retention.
    fn check_new_retention(&self, target: usize, version: &Version) -> Result<(), Violation> {
        let (write_time, end) = (find_write_time(version), find_retention_end(version));
        let is_removed = self
            .removed_retentions
            .iter()
            .any(|it| (it.site, it.write_time, Some(it.end)) == (target, write_time, end));
        require(!is_removed, "a retention returns that a client has removed")
    }

    /// Each restore, late copy or simultaneous write may repeat one version for each route.
    fn count_repeat_causes(&self) -> usize {
        let has_several_writers = self.list_events(ORDER_OPERATIONS).any(|event| event.site != 0);
        let is_cause = |event: &&Event| match event.operation {
            Delete | Requeue | FailBack | PutRule | DeleteRule => true,
            Tag => self.list_events(&[PutExcluded]).any(|it| it.write_time == event.write_time),
            Put | PutExcluded | AddMarker => has_several_writers && !event.is_sequential,
            _ => false,
        };
        self.events.iter().filter(is_cause).count() * self.scenario.route_count
    }

    /// A lifecycle rule has expired `version`, which must therefore have had its copies.
    pub fn check_expiry(&self, source: usize, version: &Version) -> Result<(), Violation> {
        let (Some(write_time), rules) = (find_write_time(version), &self.sites[source].rules)
        else {
            return Ok(());
        };
        self.scenario.links.iter().filter(|link| link.0 == source).try_for_each(|&(_, target)| {
            let is_due = self.is_selected(source, target, version)
                && rules.replication.iter().all(|it| it.copies_existing_objects);
            let was_copied = !self.list_copies(target, write_time).is_empty()
                || self.has_deleted(target, write_time);
            require(!is_due || was_copied, "a lifecycle rule expires a version before its copy")
        })
    }

    pub fn check_idle_sites(&mut self) -> Result<(), Violation> {
        for &(source, target) in self.scenario.links {
            self.check_versions(source, target)?;
            self.check_attributes(source, target)?;
            self.check_current(source, target)?;
        }
        // With one writer, `compare --requeue` repairs whatever `compare` lists.
        if self.scenario.links.len() == 1 && self.has_differences(0, 1) {
            self.run_operation(0, Requeue)?;
            self.drain_workers()?;
            let has_own_object =
                self.find_current(1).is_some_and(|time| self.find_writer(time) == 1);
            require(
                !self.has_differences(0, 1) || has_own_object,
                "a requeue does not repair the remote",
            )?;
        }
        Ok(())
    }

    fn check_versions(&self, source: usize, target: usize) -> Result<(), Violation> {
        let versions = self.sites[source].list_versions();
        let selected = versions.iter().filter(|it| self.is_selected(source, target, it));
        selected.filter_map(find_write_time).try_for_each(|time| {
            let is_present = !self.list_copies(target, time).is_empty();
            require(is_present || self.has_deleted(target, time), "a selected version is absent")
        })
    }

    /// The last change of each attribute must have arrived, unless `compare` lists the key.
    fn check_attributes(&self, source: usize, target: usize) -> Result<(), Violation> {
        for version in self.sites[source]
            .list_versions()
            .iter()
            .filter(|it| self.is_selected(source, target, it))
        {
            let Some(time) = find_write_time(version) else { continue };
            let (own, copies) = (self.list_copies(source, time), self.list_copies(target, time));
            let events = self.events.iter().filter(|event| event.write_time == Some(time));
            // Only `compare` shows what a site without stamps has not sent on.
            let is_listed = !self.has_stamps(0, source) && self.has_differences(source, target);
            // The deletion of one of two equal versions can take the change with it.
            if copies.is_empty()
                || is_listed
                || events.clone().any(|it| matches!(it.operation, Delete | Expire))
            {
                continue;
            }
            let is_upstream = |event: &Event| {
                event.site != target || self.scenario.links.contains(&(target, source))
            };
            let holds = events.clone().filter(|it| matches!(it.operation, Hold | Release));
            match holds
                .clone()
                .next_back()
                .filter(|event| is_upstream(event))
                .map(|it| it.operation)
            {
                Some(Hold) if own.iter().any(is_held) || self.has_stamps(source, target) => {
                    require(copies.iter().any(is_held), "a hold has not arrived")?;
                }
                Some(Release)
                    if holds.clone().all(|it| it.site == source) && !own.iter().any(is_held) =>
                {
                    require(!copies.iter().all(is_held), "a release has not arrived")?;
                }
                _ => {}
            }
            let tagging =
                events.clone().rfind(|it| it.operation == Tag).filter(|it| is_upstream(it));
            let has_one_clock =
                !self.has_clock_errors || events.clone().all(|it| it.site == source);
            let has_one_order =
                self.has_stamps(source, target) || events.clone().all(|it| it.site != target);
            if let Some(tagging) = tagging.filter(|_| {
                has_one_clock && has_one_order && self.list_events(&[Requeue]).next().is_none()
            }) {
                require(
                    copies.iter().any(|it| find_tag_time(it) == Some(tagging.time)),
                    "the last tags have not arrived",
                )?;
            }
            let find_longest =
                |versions: &[Version]| versions.iter().filter_map(find_retention_end).max();
            let longest = find_longest(&own);
            // A client's shorter retention can overtake its longer one on another route.
            let may_be_overtaken =
                self.scenario.route_count > 1 && self.has_differences(source, target);
            let is_removed = self.removed_retentions.iter().any(|it| {
                (it.site == target || may_be_overtaken)
                    && it.write_time == Some(time)
                    && Some(it.end) >= longest
            });
            require(find_longest(&copies) >= longest || is_removed, "a retention has not arrived")?;
        }
        Ok(())
    }

    fn check_current(&self, source: usize, target: usize) -> Result<(), Violation> {
        let current = self.sites[source].record.copy_current();
        let has_one_writer = self.list_events(ORDER_OPERATIONS).all(|event| event.site == 0);
        if !current.is_some_and(|current| self.is_selected(source, target, &current)) {
            // The order of the copies must still be right, unless a deleted version may be on top.
            let versions = self.sites[source].list_versions();
            let newest = versions.iter().rfind(|it| self.is_selected(source, target, it));
            let is_checked = has_one_writer
                && source == 0
                && self.list_events(&[Delete, Expire, DeleteRule]).next().is_none();
            let is_right = newest.is_none_or(|it| find_write_time(it) == self.find_current(target));
            return require(!is_checked || is_right, "an older copy is current above a newer one");
        }
        let is_two_way = self.scenario.links.contains(&(target, source));
        let is_listed = self.has_differences(source, target);
        let (expected, actual) = (self.find_current(source), self.find_current(target));
        let is_upgraded = self.scenario.kinds.contains(&SiteKind::BeforeUpgrade);
        if expected == actual {
            // The last change before a deletion may have reached only one of two other sites.
            let has_one_client = self.events.iter().all(|event| event.site == 0)
                && (source == 0
                    || self.scenario.route_count == 1
                    || self.list_events(&[Delete, Expire]).next().is_none());
            let is_overtaken = self.scenario.route_count > 1 && !self.removed_retentions.is_empty();
            return require(
                !is_listed || !has_one_client || is_upgraded || is_overtaken,
                "compare lists equal sites",
            );
        }
        // The remote's own clients have the last word there.
        let is_remote_change = match actual {
            Some(time) => self.find_writer(time) == target,
            None => self.list_events(&[AddMarker, Expire]).any(|event| event.site == target),
        } || expected.is_some_and(|time| self.has_deleted(target, time));
        // A site in between does not know what its source has left out.
        let is_origin_selected =
            self.sites[0].record.copy_current().is_some_and(|it| self.is_selected(0, 1, &it));
        if source != 0 && has_one_writer && !is_origin_selected {
            return Ok(());
        }
        // If release 0.5.0 has returned a deleted version to this site, only the other has the right state.
        let is_listed_there = is_upgraded && is_two_way && self.has_differences(target, source);
        require(
            is_listed || is_remote_change || is_listed_there,
            "another version is current at the remote, and compare exits with 0",
        )?;
        let has_only_writes = self.list_events(&[PutExcluded, Delete, Expire]).next().is_none()
            && (self.copies_markers || self.list_events(&[AddMarker]).next().is_none());
        let must_agree = has_one_writer || (is_two_way && has_only_writes);
        require(!must_agree || is_upgraded, "another version is current at the remote")
    }

    /// Step 3 of the failback must end, with everything that the second site has.
    pub fn check_failback(&mut self, is_new_site: bool) -> Result<(), Violation> {
        // If the first site has not sent a restore, an operator must decide whether that counts, unless the
        // restored version is its own and the second site has restored none.
        let has_deleted = |site| self.list_events(&[Delete]).any(|it| it.site == site);
        let is_replica = self.sites[0].record.copy_current().is_some_and(|it| it.has_arrived());
        if has_deleted(0) && (has_deleted(1) || is_replica) && self.has_differences(1, 0) {
            self.run_operation(1, Requeue)?;
            self.drain_workers()?;
        }
        require(!self.has_differences(1, 0), "the failback never ends")?;
        let versions = self.sites[1].list_versions();
        for version in &versions {
            let Some(time) = find_write_time(version) else { continue };
            let (own, copies) = (self.list_copies(1, time), self.list_copies(0, time));
            require(!copies.is_empty(), "the failback omits a version")?;
            require(
                !own.iter().all(is_held) || copies.iter().any(is_held),
                "the failback omits a hold",
            )?;
        }
        // A change that was pending at the failover can stay on top, unless the second site has a later one.
        // Unless step 4 copies markers, it can leave an older version current there, above the last marker.
        let last = self
            .list_events(&[Put, PutExcluded, AddMarker, Delete, FailBack])
            .rfind(|it| it.operation != FailBack || (it.site == 0 && !self.copies_markers));
        let is_written_there = last.is_some_and(|it| it.site == 1 && it.operation != Delete);
        let is_in_sync = is_new_site || self.list_events(ORDER_OPERATIONS).all(|it| it.site == 1);
        let must_agree = !versions.is_empty() && (is_written_there || is_in_sync);
        require(
            !must_agree || self.find_current(0) == self.find_current(1),
            "the failback leaves another version current",
        )
    }

    pub fn check_finished_failback(&self) -> Result<(), Violation> {
        let versions = self.sites[0].list_versions();
        for time in
            versions.iter().filter(|it| self.is_selected(0, 1, it)).filter_map(find_write_time)
        {
            require(
                !self.list_copies(1, time).is_empty(),
                "a version is absent after the failback",
            )?;
        }
        let is_selected = versions.last().is_some_and(|current| self.is_selected(0, 1, current));
        let is_equal = self.find_current(0) == self.find_current(1);
        require(!is_selected || is_equal, "the sites differ after the failback")
    }
}
