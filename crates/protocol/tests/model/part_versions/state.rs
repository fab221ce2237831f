//! The transitions of the model, and its safety property.

use super::*;

impl State {
    pub(super) fn select_members(&self, status: Status) -> MemberSet {
        let groups = (0..self.groups.len()).filter(|&group| self.groups[group].status == status);
        groups.flat_map(|group| get_members(group).iter()).collect()
    }

    pub(super) fn open_shard(&mut self, protocol: Protocol, index: usize, group: usize) {
        let is_connected = index + 1 == self.attempts.len();
        let attempt = &mut self.attempts[index];
        attempt.opened = attempt.opened | get_members(group);
        self.groups[group].in_progress[index] = Some(attempt.version);
        let mut inventory = self.groups[group].get_inventory();
        if protocol == Protocol::OpenIgnoresUncommittedVersions {
            inventory.in_progress.clear();
        }
        let highest_other = find_highest_other(&inventory, PART, attempt.version);
        if attempt.may_commit {
            self.groups[group].in_progress[index].take_if(|it| !may_commit(*it, highest_other));
            return;
        }
        attempt.highest_other = attempt.highest_other.max(highest_other);
        if attempt.opened.len() >= WRITE_QUORUM {
            let highest_other = attempt.highest_other.take();
            attempt.may_commit = is_connected;
            if !may_commit(attempt.version, highest_other) && is_connected {
                *attempt = Attempt::new(index, highest_other);
                if protocol == Protocol::ReplacementWinsByCommits {
                    attempt.version.counter = highest_other.unwrap().counter + 1;
                }
            }
        }
    }

    pub(super) fn commit_shard(&mut self, protocol: Protocol, index: usize, group: usize) {
        self.groups[group].committed[index] = self.groups[group].in_progress[index].take();
        let attempt = &mut self.attempts[index];
        attempt.committed = attempt.committed | get_members(group);
        if !needs_markers(attempt.version) {
            self.count_vote(protocol, index, group);
        }
    }

    pub(super) fn count_vote(&mut self, protocol: Protocol, index: usize, group: usize) {
        let Attempt { voters, vote_replies, .. } = &mut self.attempts[index];
        *voters = *voters | get_members(group);
        if !self.groups[group].is_read_only {
            vote_replies.add_reply(group, &self.groups[group].starts, ());
        }
        let vote_count: usize = vote_replies.list_members().map(|group| GROUP_SIZES[group]).sum();
        let has_quorum = match protocol {
            Protocol::VotesIgnoreStarts => voters.len() >= WRITE_QUORUM,
            Protocol::AcknowledgesAtEightVotes => vote_count >= READ_QUORUM,
            _ => vote_count >= WRITE_QUORUM,
        };
        if has_quorum && index + 1 == self.attempts.len() {
            self.acknowledged_attempt = Some(index);
        }
    }

    fn resolve_part(&self, protocol: Protocol, respondents: MemberSet) -> Resolution {
        let mut inventories = self.groups.each_ref().map(Group::get_inventory);
        if protocol == Protocol::AnyCommitWins {
            inventories.iter_mut().for_each(|it| it.markers.extend(it.committed.clone()));
        }
        resolve_versions(&select_replies(&inventories, respondents))
    }

    pub(super) fn read_part(&mut self, protocol: Protocol, respondents: MemberSet) {
        let Resolution { winners, unsettled, .. } = self.resolve_part(protocol, respondents);
        self.read_attempt = winners.get(&PART).map(|winner| get_attempt_index(&winner.info));
        for part in unsettled.iter().filter(|_| protocol != Protocol::ReaderStoresNoMarkers) {
            for group in list_groups(respondents) {
                self.groups[group].markers[get_attempt_index(part)] = Some(part.version);
            }
        }
    }

    pub(super) fn catch_up(&mut self, protocol: Protocol, group: usize, respondents: MemberSet) {
        let is_starting = self.groups[group].status == Status::CatchingUp;
        if is_starting {
            self.read_starts(group, respondents);
            self.groups[group].starts.record_start(group, 0);
            self.groups[group].is_read_only =
                respondents.len() < WRITE_QUORUM && protocol != Protocol::CommitsAfterSevenPeers;
        }
        if is_starting || protocol != Protocol::MarkerRetrySendsNoStarts {
            self.send_starts(group, respondents);
        }
        let inventories = self.groups.each_ref().map(Group::get_inventory);
        let (markers, is_decided) =
            select_markers(&select_replies(&inventories, respondents), &inventories[group]);
        let markers = match protocol {
            Protocol::NoMarkers => Vec::new(),
            Protocol::AnyCommitIsMarked => inventories.map(|it| it.committed).concat(),
            _ => markers,
        };
        for part in markers {
            self.groups[group].markers[get_attempt_index(&part)] = Some(part.version);
        }
        self.groups[group].status = if is_decided { Status::Recovered } else { Status::Undecided };
    }

    pub(super) fn read_starts(&mut self, group: usize, respondents: MemberSet) {
        for peer in list_groups(respondents) {
            let starts = self.groups[peer].starts.clone();
            self.groups[group].starts.merge(&starts);
        }
    }

    pub(super) fn send_starts(&mut self, group: usize, respondents: MemberSet) {
        let starts = self.groups[group].starts.clone();
        list_groups(respondents).for_each(|peer| self.groups[peer].starts.merge(&starts));
    }

    /// Reduces the state space once no gateway counts commits any more.
    pub(super) fn clear_starts(&mut self) {
        for group in &mut self.groups {
            (group.starts, group.is_read_only) = Default::default();
        }
        for attempt in &mut self.attempts {
            attempt.vote_replies = Tally::default();
        }
    }

    fn count_members(&self, members: MemberSet, condition: impl Fn(&Group) -> bool) -> usize {
        let groups = list_groups(members).filter(|&group| condition(&self.groups[group]));
        groups.map(|group| GROUP_SIZES[group]).sum()
    }

    /// Any 8 serving disks must choose the acknowledged attempt, or a later one that was committed
    /// on 9 disks. They may be undecided only if under 8 of them have the acknowledged attempt, or
    /// under 8 have such a later one, for which they have 1 to 4 markers and silent disks could have
    /// the rest of 5. So an attempt without a marker never blocks Complete, nor any with 12 replies.
    pub(super) fn is_safe(&self, protocol: Protocol) -> bool {
        let Some(acknowledged) = self.acknowledged_attempt else { return true };
        let silent = self.select_members(Status::CatchingUp);
        list_read_quorums().filter(|&quorum| (quorum & silent).is_empty()).all(|quorum| {
            let resolution = self.resolve_part(protocol, quorum);
            match resolution.winners.get(&PART).map(|winner| get_attempt_index(&winner.info)) {
                Some(winner) if Some(winner) < self.read_attempt => false,
                Some(winner) if winner > acknowledged => {
                    self.attempts[winner].committed.len() >= WRITE_QUORUM
                }
                Some(winner) => winner == acknowledged,
                None => resolution.undecided.get(&PART).is_some_and(|part| {
                    let index = get_attempt_index(&part.info);
                    let marker_count =
                        self.count_members(quorum, |group| group.markers[index].is_some());
                    let unmarked_count = quorum.len() - marker_count;
                    let may_have_won = index > acknowledged
                        && self.attempts[index].committed.len() >= WRITE_QUORUM
                        && (1..=TOLERATED_LOSS_COUNT).contains(&marker_count)
                        && unmarked_count < READ_QUORUM;
                    let attempt = if may_have_won { index } else { acknowledged };
                    self.count_members(quorum, |group| group.committed[attempt].is_some())
                        < READ_QUORUM
                }),
            }
        })
    }
}
