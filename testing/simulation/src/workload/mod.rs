//! Concurrent clients on a few keys. Each reply is checked at once or recorded in the history.

mod buckets;
pub mod client;
mod invocations;
mod multipart;
pub mod objects;
pub mod status;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_linearizability::{ContentId, Effect, History, KeyState, Tick, UNKNOWN_OUTCOME};
use barrow_protocol::StoreError;
use barrow_types::{ETag, ObjectKey};
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::Statistics;
use crate::world::World;
use client::is_retryable;

const MAX_OPERATIONS_PER_CLIENT: usize = 10;
const OBSERVATION_COUNT: usize = 100;

/// An object that a client tried to publish.
#[derive(Clone)]
pub struct Content {
    pub etag: ETag,
    pub bytes: Bytes,
    /// When its first byte was sent.
    pub start: Instant,
}

pub struct Workload<'a> {
    pub world: &'a World,
    /// The first is the busiest. The last is alone in a bucket that clients delete and create.
    pub keys: [ObjectKey; 3],
    pub history: RefCell<History>,
    pub statistics: RefCell<Statistics>,
    contents: RefCell<Vec<Content>>,
}

impl<'a> Workload<'a> {
    pub fn new(world: &'a World) -> Self {
        let keys = [("masters", "hot"), ("masters", "reel/cold"), ("scratch", "key")];
        // The suffix varies which keys and buckets share a set.
        let suffix = world.random.generate_in(..1000);
        Self {
            world,
            keys: keys.map(|(bucket, key)| ObjectKey::new(format!("{bucket}{suffix}"), key)),
            history: RefCell::default(),
            statistics: RefCell::default(),
            contents: RefCell::default(),
        }
    }

    /// Starts operations within `window`, and returns once all have ended.
    pub async fn run_clients(&self, window: Duration) -> Result<()> {
        let (random, deadline) = (&self.world.random, Instant::now() + window);
        let clients = (0..random.generate_in(2..=5)).map(async |_| {
            for _ in 0..MAX_OPERATIONS_PER_CLIENT {
                sleep(random.generate_delay(window / 2)).await;
                if Instant::now() < deadline {
                    self.run_operation().await?;
                }
            }
            Ok(())
        });
        // The clients above wait while a fault lasts. These reads do not, and so see its middle.
        let observers = (0..OBSERVATION_COUNT).map(async |_| {
            sleep(random.generate_offset(window)).await;
            self.check_status_of_object(self.choose_key()).await
        });
        futures::try_join!(try_join_all(clients), try_join_all(observers)).map(drop)
    }

    fn choose_key(&self) -> &ObjectKey {
        &self.keys[self.world.random.choose_item(&[0, 0, 0, 1, 2, 2])]
    }

    async fn run_operation(&self) -> Result<()> {
        let random = &self.world.random;
        let key = self.choose_key();
        match random.generate_in(..20) {
            0..5 => self.run_upload(key).await,
            5..8 => self.put_object(key).await,
            8..10 => self.delete_object(key).await,
            10..12 => self.list_object(key).await,
            12..18 if *key == self.keys[2] => self.recreate_bucket(key).await,
            _ => self.get_object(key, random.generate_bool(0.5)).await.map(drop),
        }
        .with_context(|| format!("key {key}"))
    }

    pub fn count_event(&self, name: &'static str, count: usize) {
        *self.statistics.borrow_mut().entry(name).or_default() += count as u64;
    }

    pub fn find_content(&self, etag: ETag) -> Result<(ContentId, Content)> {
        let contents = self.contents.borrow();
        let id = contents.iter().position(|content| content.etag == etag);
        let id = id.with_context(|| format!("no client tried to publish ETag {etag}"))?;
        Ok((id, contents[id].clone()))
    }

    pub fn add_content(&self, content: Content) -> ContentId {
        self.find_content(content.etag).map(|(id, _)| id).unwrap_or_else(|_| {
            let mut contents = self.contents.borrow_mut();
            contents.push(content);
            contents.len() - 1
        })
    }

    /// Waits about as long as a request takes, so that racing requests meet in every phase.
    async fn wait_for_race(&self) {
        sleep(self.world.random.generate_delay(Duration::from_millis(150))).await;
    }

    fn advance_tick(&self) -> Tick {
        self.history.borrow_mut().advance_tick()
    }

    /// Records a request that began at `call` and has just ended with `error`, or succeeded.
    fn record_reply(
        &self,
        key: &ObjectKey,
        effect: Effect,
        call: Tick,
        error: Option<&StoreError>,
    ) {
        let reply = self.advance_tick();
        tracing::info!(%key, ?effect, call, reply, ?error, "reply");
        let (effect, reply) = match (error, effect) {
            (None, _) => (effect, reply),
            (Some(error), _) if is_retryable(error) => (effect, UNKNOWN_OUTCOME),
            (Some(StoreError::NoSuchBucket), _) => (Effect::Confirm(KeyState::NoBucket), reply),
            (Some(StoreError::BucketNotEmpty), _) => (Effect::Exclude(KeyState::NoObject), reply),
            (Some(_), Effect::Write { required: Some(state), .. }) => {
                (Effect::Exclude(state), reply)
            }
            (Some(_), _) => return,
        };
        self.history.borrow_mut().record_effect(key, effect, call, reply);
    }

    /// Returns `None` for an error that any request on `key` may get, and fails on any other.
    fn accept_result<T>(
        &self,
        key: &ObjectKey,
        result: Result<T, StoreError>,
    ) -> Result<Option<T>> {
        match result {
            Err(error) if is_retryable(&error) => Ok(None),
            Err(StoreError::NoSuchBucket | StoreError::NoSuchUpload) if *key == self.keys[2] => {
                Ok(None)
            }
            result => result.map(Some).context("unexpected error"),
        }
    }
}
