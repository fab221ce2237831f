//! How long each sender has held permits, and how fast its bodies were.

use std::num::NonZeroUsize;
use std::time::Duration;

use barrow_types::{RegisterId, SetId, UploadId};
use lru::LruCache;
use tokio::time::Instant;

use crate::{BodySpeed, Request};

const MAX_SENDER_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// The weight of a sender's permit time falls by a factor of e in this time.
const PERMIT_TIME_DECAY: Duration = Duration::from_mins(1);
/// The speed of a sender is unknown again this long after its last body.
const SPEED_RETENTION: Duration = Duration::from_mins(2);

/// What a permit is charged to: whatever decides how long the request keeps it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Sender {
    ContendedKey(RegisterId),
    CopySource(SetId),
    Upload(UploadId),
    Client(u64),
}

impl Sender {
    pub fn from_request(request: &Request) -> Self {
        let origin = &request.origin;
        (origin.contended_key.map(Self::ContendedKey))
            .or(origin.source_set.map(Self::CopySource))
            .or(request.get_upload().map(Self::Upload))
            .unwrap_or(Self::Client(origin.client_id))
    }
}

struct SenderRecord {
    /// The decayed sum of the time for which it has held permits, as of `updated_at`.
    permit_time: Duration,
    speed: BodySpeed,
    updated_at: Instant,
    /// The end of [`SPEED_RETENTION`] after its latest slow body.
    suspected_until: Instant,
}

impl SenderRecord {
    fn get_permit_time(&self, now: Instant) -> Duration {
        let age = (now - self.updated_at).div_duration_f64(PERMIT_TIME_DECAY);
        self.permit_time.mul_f64((-age).exp())
    }

    fn get_speed(&self, now: Instant) -> BodySpeed {
        if now < self.updated_at + SPEED_RETENTION { self.speed } else { BodySpeed::Unknown }
    }
}

pub(super) struct Senders(LruCache<Sender, SenderRecord>);

impl Default for Senders {
    fn default() -> Self {
        Self(LruCache::sparse(MAX_SENDER_COUNT))
    }
}

impl Senders {
    pub fn get_permit_time(&self, sender: Sender, now: Instant) -> Duration {
        self.0.peek(&sender).map_or(Duration::ZERO, |record| record.get_permit_time(now))
    }

    /// Returns the speed of the sender's latest body whose speed is known.
    pub fn get_speed(&self, sender: Sender, now: Instant) -> BodySpeed {
        self.0.peek(&sender).map_or(BodySpeed::Unknown, |record| record.get_speed(now))
    }

    /// One fast body proves nothing after a slow one: it may have had the sender's link to itself.
    pub fn has_proved_fast(&self, sender: Sender, now: Instant) -> bool {
        let is_fast =
            |it: &SenderRecord| it.get_speed(now) == BodySpeed::Fast && now >= it.suspected_until;
        self.0.peek(&sender).is_some_and(is_fast)
    }

    /// Records that a body with `speed` has held its permit for another `duration`.
    pub fn charge_sender(
        &mut self,
        sender: Sender,
        duration: Duration,
        speed: BodySpeed,
        now: Instant,
    ) {
        let speed = if speed == BodySpeed::Unknown { self.get_speed(sender, now) } else { speed };
        let permit_time = self.get_permit_time(sender, now) + duration;
        let suspected_until = match speed >= BodySpeed::Slow {
            true => now + SPEED_RETENTION,
            false => self.0.peek(&sender).map_or(now, |record| record.suspected_until),
        };
        self.0.put(sender, SenderRecord { permit_time, speed, updated_at: now, suspected_until });
    }
}
