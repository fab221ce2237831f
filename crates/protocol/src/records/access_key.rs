//! An access key that `barrow admin create-key` has created, of which every set has a register.
//!
//! A key never changes, and its id is never reused. A node may therefore keep a key in memory
//! indefinitely, and needs only the revocations and the time to know whether it still works.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_config::BucketRights;
use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::{RegisterId, SetGeneration, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::register::RegisterRecord;

/// Precedes the key's id in its index entry.
pub const ACCESS_KEY_SCOPE: &str = "a";

/// The wall clocks may fall this far behind the counted time before they are taken for wrong.
const MAX_WALL_CLOCK_LAG: Duration = Duration::from_mins(1);
/// Monotonic clocks may also gain 1 part in this many.
const DRIFT_DIVISOR: u32 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKeyRecord {
    /// The generation of the set that has given the id to `definition`. It is `None` in the proposal
    /// itself, which an old disk can have although another one has won.
    pub decided_in: Option<SetGeneration>,
    /// `None` while the id is free.
    pub definition: Option<KeyDefinition>,
    /// The key's secret, once for each cluster secret that has been in use since its creation.
    pub encrypted_secrets: BTreeSet<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyDefinition {
    pub id: String,
    /// Distinguishes the attempts to create a key with this id.
    pub nonce: u64,
    pub buckets: BucketRights,
    /// The admin key that has created this one.
    pub creator: String,
    /// Its counted time includes the [setback](super::ClockFields::setback).
    pub created: ClockTimes,
    /// `None` for a key that never expires.
    pub lifetime: Option<Duration>,
}

/// One moment by both of the cluster's clocks. The wall clocks can jump, and the counted time stands
/// still while a whole set is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockTimes {
    pub wall: Timestamp,
    pub counted: Timestamp,
}

impl ClockTimes {
    fn get_wall_clock_lag(self) -> Duration {
        self.counted.duration_since(self.wall)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryState {
    Valid,
    Expired,
    /// No clock that can be trusted tells whether the key has expired.
    Unknown,
}

impl KeyDefinition {
    /// Returns when the key expires if the wall clocks are right.
    pub fn get_expiry_time(&self) -> Option<Timestamp> {
        self.lifetime.map(|lifetime| self.created.wall.add_duration(lifetime))
    }

    /// Returns the time of the creation by a count that has since been moved back to `setback`.
    pub fn get_creation_times(&self, setback: Duration) -> ClockTimes {
        ClockTimes { counted: self.created.counted.subtract_duration(setback), ..self.created }
    }

    /// A key has expired once its lifetime has passed on either clock. After the wall clocks were set
    /// back, only the counted time remains, and that may have missed an outage.
    pub fn evaluate_expiry(&self, now: ClockTimes, setback: Duration) -> ExpiryState {
        let Some(lifetime) = self.lifetime else { return ExpiryState::Valid };
        let created = self.get_creation_times(setback);
        let wall_age = now.wall.duration_since(created.wall);
        let counted_age = now.counted.duration_since(created.counted);
        let added_lag = now.get_wall_clock_lag().saturating_sub(created.get_wall_clock_lag());
        if wall_age.max(counted_age) >= lifetime {
            ExpiryState::Expired
        } else if added_lag > MAX_WALL_CLOCK_LAG + counted_age / DRIFT_DIVISOR {
            ExpiryState::Unknown
        } else {
            ExpiryState::Valid
        }
    }
}

impl AccessKeyRecord {
    /// No bucket name is empty, so no object key has this id.
    pub fn get_register_id(key_id: &str) -> RegisterId {
        RegisterId(
            Sha256::new().chain_update("/access-key/").chain_update(key_id).finalize().into(),
        )
    }

    /// Two definitions meet only if a reset has interrupted a creation. The later decision wins,
    /// because the earlier one cannot have been acknowledged.
    pub fn merge_record(&mut self, other: &Self) {
        if self.definition == other.definition {
            self.decided_in = self.decided_in.max(other.decided_in);
            self.encrypted_secrets.extend(other.encrypted_secrets.iter().cloned());
        } else if (other.decided_in, &other.definition) > (self.decided_in, &self.definition) {
            self.clone_from(other);
        }
    }
}

impl Versioned for AccessKeyRecord {
    const FORMAT_NAME: &str = "access key record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for AccessKeyRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        let create_entry = |definition: &KeyDefinition| IndexEntry {
            key: format!("{ACCESS_KEY_SCOPE}{}", definition.id).into(),
            summary: Bytes::new(),
        };
        self.definition.iter().map(create_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::ExpiryState::{Expired, Unknown, Valid};
    use super::*;

    const DAY: u64 = 86_400;

    fn convert_seconds((wall, counted): (u64, u64)) -> ClockTimes {
        ClockTimes { wall: Timestamp(wall * 1000), counted: Timestamp(counted * 1000) }
    }

    fn define_key(nonce: u64, created: (u64, u64)) -> KeyDefinition {
        KeyDefinition {
            id: "vendor".into(),
            nonce,
            buckets: BucketRights::new(),
            creator: "admin".into(),
            created: convert_seconds(created),
            lifetime: Some(Duration::from_secs(10 * DAY)),
        }
    }

    #[test]
    fn no_wrong_clock_extends_a_key() {
        let correct = (100 * DAY, 100 * DAY);
        for (case, created, now, expected) in [
            ("the last second", correct, (110 * DAY - 1, 110 * DAY - 1), Valid),
            ("the end", correct, (110 * DAY, 110 * DAY), Expired),
            ("an outage", correct, (110 * DAY, 101 * DAY), Expired),
            ("clocks set back, at the end", correct, (50 * DAY, 110 * DAY), Expired),
            ("clocks set back, before the end", correct, (50 * DAY, 101 * DAY), Unknown),
            ("drift", correct, (109 * DAY, 109 * DAY + 600), Valid),
            ("corrected clocks", (400 * DAY, 100 * DAY), (105 * DAY, 105 * DAY), Valid),
            ("corrected clocks, the end", (400 * DAY, 100 * DAY), (110 * DAY, 110 * DAY), Expired),
            ("clocks that stay behind", (50 * DAY, 100 * DAY), (55 * DAY, 105 * DAY), Valid),
        ] {
            let actual =
                define_key(1, created).evaluate_expiry(convert_seconds(now), Duration::ZERO);
            assert_eq!(actual, expected, "{case}");
        }
    }

    #[test]
    fn decided_definition_outranks_a_proposal_in_either_order() {
        let create_record = |nonce, decided_in, secret: &'static str| AccessKeyRecord {
            decided_in,
            definition: Some(define_key(nonce, (0, 0))),
            encrypted_secrets: [secret.into()].into(),
        };
        let decided = create_record(1, Some(SetGeneration::FIRST), "decided");
        let proposal = create_record(2, None, "proposal");
        for (mut merged, other) in [(decided.clone(), &proposal), (proposal.clone(), &decided)] {
            merged.merge_record(other);
            assert_eq!(merged, decided);
        }
    }
}
