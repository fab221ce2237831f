//! Answers preflights, and finds the CORS headers of other responses.
//!
//! Only a request with `Origin` reads its bucket's rules. CORS grants no access by itself: the
//! request that follows a preflight needs a signature like any other.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Requester;
use barrow_protocol::StoreError;
use barrow_protocol::records::CorsRule;
use http::header::{ACCESS_CONTROL_REQUEST_METHOD, VARY};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::error::{ErrorCode, Result};
use crate::protocol::cors::CorsRequest;
use crate::protocol::target::{check_bucket_name, parse_target};
use crate::response::Response;
use crate::state::Service;

/// After this long, a request proceeds with the rules that were last read, if there are any.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const KNOWN_RULES_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// The rules that each bucket had when they were last read. They let a browser see the 503 of a
/// node that cannot read them now, which it would otherwise report as a network error.
pub(crate) struct KnownCorsRules(Mutex<LruCache<String, Arc<[CorsRule]>>>);

impl Default for KnownCorsRules {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(KNOWN_RULES_CAPACITY)))
    }
}

impl Service {
    /// A missing bucket gets the same answer as one without rules, since the request is unsigned.
    pub async fn answer_preflight(
        &self,
        head: &Parts,
        bucket: &str,
        requester: Requester,
    ) -> Result<Response> {
        let has_method = head.headers.contains_key(ACCESS_CONTROL_REQUEST_METHOD);
        let request = CorsRequest::parse(head).filter(|_| has_method).ok_or_else(|| {
            let message = "OPTIONS needs the headers Origin and Access-Control-Request-Method.";
            ErrorCode::BadRequest.with_message(message)
        })?;
        let rules = self.load_cors_rules(bucket, requester).await?;
        let mut response = Response::default();
        *response.headers_mut() = request.evaluate_rules(&rules).ok_or_else(|| {
            let CorsRequest { origin, method, header_names } = &request;
            ErrorCode::AccessForbidden.with_message(format!(
                "No CORS rule of the bucket allows the origin {origin:?} to use the method \
                 {method:?} with the headers {header_names:?}."
            ))
        })?;
        Ok(response)
    }

    /// Returns the future of the headers that the response to `head` gets, also if it is an error.
    pub fn find_cors_headers<'a>(
        &'a self,
        head: &Parts,
        requester: Requester,
    ) -> impl Future<Output = HeaderMap> + use<'a> {
        let request = CorsRequest::parse(head).filter(|_| head.method != Method::OPTIONS);
        let request =
            request.and_then(|it| Some((it, parse_target(head, &self.config.domains).ok()?)));
        // Otherwise a browser would answer a script from the cached response to a media element.
        let vary = head.method.is_safe().then_some(match head.method {
            Method::OPTIONS => {
                "Origin, Access-Control-Request-Headers, Access-Control-Request-Method"
            }
            _ => "Origin",
        });
        async move {
            let mut headers = HeaderMap::new();
            if let Some((request, target)) = request
                && let Ok(rules) = Box::pin(self.load_cors_rules(&target.bucket, requester)).await
            {
                headers = request.evaluate_rules(&rules).unwrap_or_default();
            }
            headers.extend(vary.map(|names| (VARY, HeaderValue::from_static(names))));
            headers
        }
    }

    async fn load_cors_rules(&self, bucket: &str, requester: Requester) -> Result<Arc<[CorsRule]>> {
        if check_bucket_name(bucket).is_err() {
            return Ok(Arc::default());
        }
        let read = self.read_cors_rules(bucket, requester);
        let Some(known_rules) = self.cors_rules.0.lock().get(bucket).cloned() else {
            return read.await;
        };
        Ok(timeout(REFRESH_TIMEOUT, read).await.ok().and_then(Result::ok).unwrap_or(known_rules))
    }

    async fn read_cors_rules(&self, bucket: &str, requester: Requester) -> Result<Arc<[CorsRule]>> {
        let _permit = self.pools.cors.acquire_permit(requester, Instant::now()).await?;
        match self.gateway.get_bucket(bucket).await {
            Ok(info) => {
                let rules = Arc::<[_]>::from(info.settings.cors);
                self.cors_rules.0.lock().put(bucket.to_owned(), rules.clone());
                Ok(rules)
            }
            Err(StoreError::NoSuchBucket) => {
                self.cors_rules.0.lock().pop(bucket);
                Ok(Arc::default())
            }
            Err(error) => Err(error.into()),
        }
    }
}
