//! Attempts, backoff and the choice of endpoint.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::body::{BodySignals, RequestBody, build_body};
use crate::connection::{ConnectionPool, build_tls_config};
use crate::link::Link;
use crate::retry_quota::RetryQuota;
use crate::signing::sign_request;
use crate::{ClientOptions, Endpoint, Error, Request, Response, Result, StreamingResponse};

const SYSTEM_CA_CERTIFICATES: &str = "/etc/ssl/certs/ca-certificates.crt";
const MAX_BACKOFF: Duration = Duration::from_secs(20);

/// Counts of the attempts that a client and its clones have finished.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub attempt_count: u64,
    /// Failed attempts by [`Error::get_code`].
    pub error_counts: BTreeMap<String, u64>,
}

/// A handle to pooled connections. Clones share them.
#[derive(Clone)]
pub struct Client {
    pub(crate) options: Arc<ClientOptions>,
    pools: Arc<[Arc<ConnectionPool>]>,
    next_pool_index: Arc<AtomicUsize>,
    statistics: Arc<Mutex<Statistics>>,
    retry_quota: Option<Arc<RetryQuota>>,
    link: Option<Arc<Link>>,
    clock: Arc<OnceLock<Clock>>,
}

pub type Clock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

impl Client {
    pub fn new(options: ClientOptions) -> Result<Self> {
        let endpoints = &options.endpoints;
        if endpoints.is_empty() {
            return Err(Error::InvalidOption("the list of endpoints is empty".to_owned()));
        }
        let path = options.ca_certificate.as_deref().unwrap_or(Path::new(SYSTEM_CA_CERTIFICATES));
        let uses_tls = endpoints.iter().any(|endpoint| endpoint.uses_tls);
        let connector =
            uses_tls.then(|| build_tls_config(path, options.key_exchange)).transpose()?;
        let create_pool = |endpoint: &Endpoint| {
            Arc::new(ConnectionPool::new(endpoint.clone(), connector.clone()))
        };
        Ok(Self {
            pools: endpoints.iter().map(create_pool).collect(),
            next_pool_index: Arc::default(),
            statistics: Arc::default(),
            retry_quota: None,
            link: None,
            clock: Arc::default(),
            options: Arc::new(options),
        })
    }

    /// Returns a new client whose options are those of `self` after `change`.
    pub fn with_options(&self, change: impl FnOnce(&mut ClientOptions)) -> Result<Self> {
        let mut options = ClientOptions::clone(&self.options);
        change(&mut options);
        Self::new(options)
    }

    /// Returns a clone that counts its attempts separately, from zero.
    pub fn with_new_statistics(&self) -> Self {
        Self { statistics: Arc::default(), ..self.clone() }
    }

    /// Returns a clone whose retries are limited by a full quota of its own, as a new SDK client's are.
    pub fn with_new_retry_quota(&self) -> Self {
        Self { retry_quota: Some(Arc::default()), ..self.clone() }
    }

    /// Returns a clone whose bodies, with those of its own clones, share `bytes_per_second`.
    pub fn with_link_speed(&self, bytes_per_second: NonZeroU64) -> Self {
        Self { link: Some(Arc::new(Link::new(bytes_per_second))), ..self.clone() }
    }

    /// Makes this client and its clones sign by `clock` instead of the system's. Only the first call counts.
    pub fn set_clock(&self, clock: Clock) {
        _ = self.clock.set(clock);
    }

    pub(crate) fn read_clock(&self) -> SystemTime {
        self.clock.get().map_or_else(SystemTime::now, |clock| clock())
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics.lock().clone()
    }

    /// Sends `request` with retries. A status other than 2xx is an error.
    pub async fn send(&self, request: &Request) -> Result<Response> {
        self.send_and_read(request, StreamingResponse::read_to_end).await
    }

    /// Sends `request` once and returns at the response's headers, whatever its status.
    pub async fn send_once(&self, request: &Request) -> Result<StreamingResponse> {
        self.send_to_pool(self.select_pool(&[]), request).await
    }

    /// Repeats `request` and `read_response` until both succeed or no retry is allowed.
    pub(crate) async fn send_and_read<T, F: Future<Output = Result<T>>>(
        &self,
        request: &Request,
        read_response: impl Fn(StreamingResponse) -> F,
    ) -> Result<T> {
        let mut failed_endpoints = Vec::new();
        let (mut backoff, mut last_retry_cost) = (self.options.initial_backoff, None);
        loop {
            let pool = self.select_pool(&failed_endpoints);
            // The AWS SDKs number their attempts, which lets any node recognize a retry.
            let (number, maximum) = (failed_endpoints.len() + 1, self.options.max_attempts);
            let request = &request.clone().with_attempt_number(number, maximum);
            let attempt = async {
                read_response(self.send_to_pool(pool, request).await?.check_status().await?).await
            };
            // Boxing keeps the futures of all callers small.
            let result = Box::pin(attempt).await;
            self.statistics.lock().attempt_count += 1;
            let error = match result {
                Ok(value) => {
                    self.retry_quota
                        .as_ref()
                        .inspect(|quota| quota.record_success(last_retry_cost));
                    return Ok(value);
                }
                Err(error) => error,
            };
            let code = error.get_code().to_owned();
            *self.statistics.lock().error_counts.entry(code).or_default() += 1;
            failed_endpoints.push(&pool.endpoint);
            if !error.is_retryable() || failed_endpoints.len() as u32 >= self.options.max_attempts {
                return Err(error);
            }
            if let Some(quota) = &self.retry_quota {
                last_retry_cost = Some(quota.acquire_tokens(&error).ok_or(error)?);
            }
            sleep(backoff.mul_f64(fastrand::f64())).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Rotates through the endpoints as a load balancer does, and avoids `excluded` if it can.
    pub(crate) fn select_pool(&self, excluded: &[&Endpoint]) -> &Arc<ConnectionPool> {
        let take_next_pool =
            || &self.pools[self.next_pool_index.fetch_add(1, Ordering::Relaxed) % self.pools.len()];
        std::iter::repeat_with(take_next_pool)
            .take(self.pools.len())
            .find(|pool| !excluded.contains(&&pool.endpoint))
            .unwrap_or_else(take_next_pool)
    }

    async fn send_to_pool(
        &self,
        pool: &Arc<ConnectionPool>,
        request: &Request,
    ) -> Result<StreamingResponse> {
        let options = &*self.options;
        let signals = Arc::new(BodySignals::default());
        let continue_timeout = request.expects_continue.then_some(options.continue_timeout);
        let message = sign_request(request, &pool.endpoint, options, self.read_clock()).await?.map(
            |chunks| {
                let (fault, link) = (request.body_fault.clone(), self.link.clone());
                build_body(chunks, continue_timeout, fault, link, signals.clone())
            },
        );
        self.send_message(pool, message, signals).await
    }

    /// `signals` are those of the body of `message`.
    pub(crate) async fn send_message(
        &self,
        pool: &Arc<ConnectionPool>,
        mut message: http::Request<RequestBody>,
        signals: Arc<BodySignals>,
    ) -> Result<StreamingResponse> {
        let options = &*self.options;
        let callback_signals = signals.clone();
        hyper::ext::on_informational(&mut message, move |response| {
            if response.status() == StatusCode::CONTINUE {
                callback_signals.continue_received.notify_one();
            }
        });

        let mut connection = timeout(options.timeout, pool.take_connection(options))
            .await
            .map_err(|_| Error::Timeout(options.timeout))??;
        let (head, body) = tokio::select! {
            response = connection.sender.send_request(message) => response?.into_parts(),
            () = signals.wait_until_idle(options.timeout) => {
                return Err(Error::Timeout(options.timeout));
            }
        };
        Ok(StreamingResponse {
            status: head.status,
            headers: head.headers,
            body,
            timeout: options.timeout,
            max_buffered_size: options.max_response_size,
            connection: Some(connection),
            pool: pool.clone(),
        })
    }
}
