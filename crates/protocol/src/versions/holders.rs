//! Chooses the members that are to hold every part of an upload, for Complete and backfill.

use barrow_types::{MemberIndex, MemberSet, WRITE_QUORUM};

use super::ResolvedPart;

impl ResolvedPart {
    /// Returns those of `members` that neither have their shard nor are writing it.
    pub fn select_missing(&self, members: MemberSet) -> MemberSet {
        members - self.holders - self.pending
    }
}

/// Returns the members of `respondents` that have or are writing every shard and, if they do not
/// make a quorum, those that are cheapest to complete. Shards are rebuilt on an `unhealthy` member
/// only if no other is left, and `failed_members` are relied on last of all.
pub fn choose_holders(
    parts: &[ResolvedPart],
    respondents: MemberSet,
    failed_members: MemberSet,
    unhealthy: MemberSet,
) -> MemberSet {
    let complete = parts.iter().fold(respondents, |set, part| set & (part.holders | part.pending));
    let count_missing = |member: MemberIndex| {
        parts.iter().filter(|part| !(part.holders | part.pending).contains(member)).count()
    };
    let mut members: Vec<_> = respondents.iter().collect();
    members.sort_by_cached_key(|&member| {
        (
            failed_members.contains(member),
            (unhealthy - complete).contains(member),
            count_missing(member),
        )
    });
    complete | members.into_iter().take(WRITE_QUORUM).collect()
}

#[cfg(test)]
mod tests {
    use barrow_types::{PartInfo, PartVersion, Timestamp};

    use super::*;

    fn create_part(missing_member: MemberIndex) -> ResolvedPart {
        let (version, modified) = (PartVersion { counter: 1, attempt_id: 1 }, Timestamp(0));
        let info = PartInfo {
            number: 1,
            version,
            size: 1,
            md5: [0; 16],
            checksum: None,
            modified,
            optional: Default::default(),
        };
        ResolvedPart::new(info, !MemberSet::from_iter([missing_member]), MemberSet::EMPTY)
    }

    #[test]
    fn quorum_is_completed_with_the_cheapest_member_that_is_healthy_and_has_not_failed() {
        let parts = [0, 0, 0, 1, 1, 2, 3, 3, 3, 3].map(create_part);
        let complete: MemberSet = (4..12).collect();
        for (failed, unhealthy, expected) in [
            (vec![], vec![], 2),
            (vec![], vec![2], 1),
            (vec![], vec![2, 4], 1),
            (vec![2], vec![0, 1, 3], 1),
        ] {
            let [failed, unhealthy] = [failed, unhealthy].map(MemberSet::from_iter);
            assert_eq!(
                choose_holders(&parts, MemberSet::ALL, failed, unhealthy),
                complete | MemberSet::from_iter([expected])
            );
        }
        assert_eq!(
            choose_holders(&parts[..6], MemberSet::ALL, MemberSet::EMPTY, MemberSet::EMPTY),
            (3..12).collect()
        );
    }
}
