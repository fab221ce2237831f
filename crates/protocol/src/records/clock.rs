//! The stored time of a set, which no jump of the wall clocks can move.

use std::time::Duration;

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::optional_fields::OptionalFields;
use barrow_types::{RegisterId, StartCorrection, StartCorrections, Timestamp};
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const CLOCK_REGISTER: RegisterId = RegisterId(*b"..the counted time of the set...");

/// Advances by monotonic time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockRecord {
    /// How often `time` was set: once at first, and then only by an operator.
    pub generation: u64,
    pub time: Timestamp,
    /// Only the register has these. A message omits them.
    #[serde(skip)]
    pub optional: ClockFields,
}

barrow_types::optional_fields! {
    /// The fields that the clock record has gained since its last format version.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
    pub struct ClockFields {
        /// `None` if the count has not stopped since the last confirmation.
        70 => pub outages: Option<Outages>,
        71 => pub corrections: StartCorrections,
        72 => pub confirmation: Confirmation,
        /// How far confirmations have moved the count back in total. The age of an access key must not
        /// fall, so its creation is stored as the sum of the count and this.
        73 => pub setback: Duration,
    }
}

/// The last confirmation by an operator. It compares two times, of which only one need be right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The counted time from which the set has continued.
    pub time: Timestamp,
    /// How far the later of the two times was ahead of it. The count may still omit that much.
    pub max_lag: Duration,
}

/// The times at which no member of a set was counting. Their lengths are unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outages {
    /// The counted time from which the set has continued after the first outage.
    pub first_time: Timestamp,
    /// The same for the last outage.
    pub last_time: Timestamp,
    /// Since the first outage, every period has started at least this far ahead of the counted time.
    pub min_start_lead: Duration,
    /// The largest lead of the wall clocks at the end of an outage.
    pub max_wall_lead: Duration,
}

impl ClockRecord {
    /// Returns `None` if the register was never written.
    pub fn get_time(&self) -> Option<Timestamp> {
        (self.generation > 0).then_some(self.time)
    }

    /// Later counts compare greater.
    pub fn get_count(&self) -> (u64, Timestamp) {
        (self.generation, self.time)
    }

    /// Records that the count has stood still at its time, until the wall clocks showed `wall_time`.
    pub fn record_outage(&mut self, wall_time: Timestamp) {
        let (time, lead) = (self.time, wall_time.duration_since(self.time));
        let outages = self.optional.outages.get_or_insert(Outages {
            first_time: time,
            last_time: time,
            min_start_lead: lead,
            max_wall_lead: lead,
        });
        outages.last_time = time;
        outages.max_wall_lead = outages.max_wall_lead.max(lead);
    }

    /// Permits periods that start only `lead` ahead of the counted time.
    pub fn reduce_start_lead(&mut self, lead: Duration) {
        if let Some(outages) = &mut self.optional.outages {
            outages.min_start_lead = outages.min_start_lead.min(lead);
        }
    }

    /// Returns whether the count may be behind the true time.
    pub fn may_lag(&self) -> bool {
        self.optional.outages.is_some() || !self.optional.confirmation.max_lag.is_zero()
    }

    /// Returns the latest time that may be the true one, if there was no outage since the last confirmation.
    pub fn get_latest_time(&self) -> Timestamp {
        self.time.add_duration(self.optional.confirmation.max_lag)
    }

    /// Records that the true time is from `earliest` to `latest`, and moves the count into that range.
    /// The first outage may have lasted until `latest`, so the periods that have started since then
    /// get the part of it by which they did not lead.
    pub fn confirm_time(&mut self, earliest: Timestamp, latest: Timestamp) {
        if let Some(Outages { first_time, min_start_lead, .. }) = self.optional.outages.take() {
            let delay = latest.duration_since(self.time).saturating_sub(min_start_lead);
            let correction = StartCorrection { first_start: first_time, last_start: latest, delay };
            self.optional.corrections.add_correction(correction);
        }
        let time = self.time.clamp(earliest, latest);
        self.optional.confirmation = Confirmation { time, max_lag: latest.duration_since(time) };
        (self.generation, self.time) = (self.generation + 1, time);
    }
}

impl Versioned for ClockRecord {
    const FORMAT_NAME: &str = "clock record";
    const FORMAT_VERSION: u8 = 1;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(&self.optional)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(&mut self.optional)
    }
}

impl RegisterRecord for ClockRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}
