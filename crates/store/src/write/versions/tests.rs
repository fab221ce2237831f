use std::ops::Range;

use barrow_types::Timestamp;

use super::*;

#[derive(Default)]
struct Set([Inventory; SET_SIZE]);

impl Set {
    /// Commits version `counter` of part 1 on `members`.
    fn commit_attempt(&mut self, counter: u32, content: u8, members: Range<usize>) -> PartInfo {
        let version = PartVersion { counter, attempt_id: counter.into() };
        let (md5, modified) = ([content; 16], Timestamp(0));
        let part = PartInfo { number: 1, version, size: 1, md5, checksum: None, modified };
        self.0[members].iter_mut().for_each(|inventory| inventory.committed.push(part.clone()));
        part
    }

    fn list_inventories(&self, members: Range<usize>) -> Vec<(MemberIndex, &Inventory)> {
        members.map(|member| (member, &self.0[member])).collect()
    }

    /// Returns the winning counter of part 1, or `Err` if it is undecided.
    fn resolve_counter(&self, members: Range<usize>) -> Result<Option<u32>, ()> {
        let Resolution { winners, undecided } = resolve_versions(&self.list_inventories(members));
        undecided
            .is_empty()
            .then(|| winners.get(&1).map(|part| part.info.version.counter))
            .ok_or(())
    }

    fn catch_up_member(&mut self, member: MemberIndex, peers: Range<usize>) {
        let (markers, _) = select_markers(&self.list_inventories(peers));
        self.0[member].markers.extend(markers);
    }
}

#[test]
fn acknowledged_attempt_never_loses_when_four_members_lose_it_and_four_are_silent() {
    for lost_count in 0..=4 {
        let mut set = Set::default();
        set.commit_attempt(1, b'a', 0..12);
        set.commit_attempt(2, b'b', 3 + lost_count..12);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(2)));
        for respondent_count in 8..12 {
            assert!(matches!(set.resolve_counter(0..respondent_count), Ok(Some(2)) | Err(())));
        }
    }
}

#[test]
fn catch_up_does_not_multiply_a_single_commit() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'b', 0..1);
    assert_eq!(set.resolve_counter(0..8), Err(()));
    (0..8).for_each(|member| set.catch_up_member(member, 0..8));
    assert_eq!(set.resolve_counter(0..9), Ok(Some(1)));
}

#[test]
fn markers_keep_a_winner_while_members_roll_back_in_turn() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'b', 0..9);
    for member in 0..9 {
        set.0[member].committed.pop();
        set.catch_up_member(member, 0..12);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(2)));
    }
    assert!(resolve_versions(&set.list_inventories(0..12)).winners[&1].holders.is_empty());
}

#[test]
fn unreadable_retry_yields_only_to_the_same_content() {
    for (content, expected) in [(b'a', 1), (b'b', 2)] {
        let mut set = Set::default();
        set.commit_attempt(1, b'a', 0..12);
        set.commit_attempt(2, content, 0..6);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(expected)));
    }
}

#[test]
fn only_a_higher_version_with_other_content_overtakes() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..1);
    let part = set.commit_attempt(2, b'b', 0..1);
    set.commit_attempt(3, b'b', 0..1);
    assert!(!is_overtaken(&set.0[0], &part));
    set.commit_attempt(4, b'c', 0..1);
    assert!(is_overtaken(&set.0[0], &part));
}

#[test]
fn open_sees_uncommitted_versions_of_other_attempts_only() {
    let version = |counter, attempt_id| PartVersion { counter, attempt_id };
    let in_progress = vec![(1, version(2, 7)), (1, version(3, 9)), (2, version(5, 8))];
    let inventory = Inventory { in_progress, ..Inventory::default() };
    assert_eq!(find_highest_other(&inventory, 1, version(4, 9)), Some(version(2, 7)));
}
