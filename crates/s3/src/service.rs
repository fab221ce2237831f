//! The path of one request from its headers to its response, log line and metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use barrow_admission::Requester;
use barrow_config::AccessKey;
use barrow_gateway::RequestWatch;
use barrow_protocol::records::SIGNING_RESOLUTION;
use http::header::{CONNECTION, DATE, EXPECT, SERVER};
use http::request::Parts;
use http::{Method, StatusCode};
use http_body::Body;
use hyper::body::Incoming;
use metrics::histogram;
use tokio::time::Instant;
use tracing::field::Empty;
use tracing::{Instrument, Span, debug, info, info_span, warn};

use crate::admin_handler::AdminAccess;
use crate::audit::{AuditLevel, AuditRecord};
use crate::authentication::{
    Authentication, authenticate_by_clocks, authenticate_request, find_claimed_key_id, find_key_id,
};
use crate::connection::ConnectionState;
use crate::error::{ErrorCode, Result, S3Error, shorten_text};
use crate::http_server::MAX_HEADER_COUNT;
use crate::operation::Operation;
use crate::operations::run_operation;
use crate::payload::Payload;
use crate::protocol::client::ClientProfile;
use crate::protocol::query::Query;
use crate::protocol::stamps::find_replication_header;
use crate::protocol::target::parse_target;
use crate::protocol::time::format_http_date;
use crate::request::Request;
use crate::request_count::count_request;
use crate::request_id::RequestId;
use crate::response::{Response, ResponseExt};
use crate::routing::{identify_operation, select_operation};
use crate::state::Service;

/// Bucket names cannot contain an underscore, so this never hides a path-style request.
const ADMIN_PATH_PREFIX: &str = "/_barrow/";
const HEALTH_PATH: &str = "/_barrow/health";
const UNSIGNED_PATHS: [&str; 2] = [HEALTH_PATH, "/_barrow/metrics"];

/// What is recorded about a request, however far it got.
struct Exchange {
    id: RequestId,
    arrival: Instant,
    method: Method,
    operation: &'static str,
    connection: Arc<ConnectionState>,
    audit: Arc<AuditRecord>,
}

impl Service {
    pub async fn handle_request(
        self: &Arc<Self>,
        request: http::Request<Incoming>,
        connection: Arc<ConnectionState>,
    ) -> Response {
        let (head, body) = request.into_parts();
        let id = RequestId::generate();
        let span = info_span!("request", request_id = %id, client = %connection.client,
            method = %shorten_text(head.method.as_str()),
            path = &*shorten_text(head.uri.path()), access_key = Empty);
        let expects_empty_continue = body.is_end_stream() && head.headers.contains_key(EXPECT);
        let payload = Payload::new(body, connection.clone());
        let (arrival, method) = (Instant::now(), head.method.clone());
        let audit = Arc::new(AuditRecord::new(id, connection.client, &head, &self.config));
        let mut exchange =
            Exchange { id, arrival, method, operation: "Unknown", connection, audit };

        let requester = Requester { set: None, client: exchange.connection.client.ip() };
        let cors_headers = self.find_cors_headers(&head, requester);
        let profile = ClientProfile::from_headers(&head.headers);
        let result = self.route_request(head, payload, requester, profile, &mut exchange);
        let (result, cors_headers) = tokio::join!(result.instrument(span.clone()), cors_headers);
        span.in_scope(|| exchange.record_outcome(&result));
        exchange.audit.record_response(&result);
        if result.as_ref().is_err_and(|error| error.is_stale) {
            tokio::time::sleep_until(arrival + SIGNING_RESOLUTION).await;
        }

        // Older versions of botocore take a status that replaces `100 Continue` for that of the
        // connection's next response too.
        let may_omit_continue = expects_empty_continue && result.is_err();
        let mut response =
            result.unwrap_or_else(|error| profile.adapt_error(error).into_response(id));
        response.headers_mut().extend(cors_headers);
        response.set_header("x-amz-request-id", id);
        response.set_header(SERVER, "Barrow");
        // hyper would use the local clock, and its cached date stands still after that has gone back.
        let now = self.gateway.cluster.peer_clocks.get_response_time();
        response.set_header(DATE, format_http_date(now));
        if may_omit_continue || self.should_close_connection(&exchange.connection) {
            response.set_header(CONNECTION, "close");
        }
        if exchange.operation == Operation::GetObject.get_name() && response.status().is_success() {
            response = exchange.connection.meter_download(response, exchange.audit);
        }
        count_request(exchange.operation, response)
    }

    fn should_close_connection(&self, connection: &ConnectionState) -> bool {
        // On a connection that stayed open, boto3's retry would be consumed as the unread body.
        connection.has_unread_body.load(Relaxed)
            || connection.needs_new_keys.load(Relaxed)
            // A load balancer can move a client to another node only on a new connection.
            || self.isolation.is_isolated()
            || self.find_withdrawal_reason().is_some()
            || connection.receive_buffer.needs_replacement(self.pools.get_queue_depth())
    }

    /// Returns why this node fails its health check although it serves requests.
    fn find_withdrawal_reason(&self) -> Option<&'static str> {
        if self.gateway.cluster.peer_clocks.is_local_clock_wrong() {
            return Some("this one's clock disagrees with its peers and its clients");
        }
        if self.partial_isolation.is_withdrawn() {
            return Some("this one cannot reach a set that its peers reach");
        }
        self.gateway.load.lock().is_withdrawn.then_some("this one is far slower than its peers")
    }

    async fn route_request(
        self: &Arc<Self>,
        mut head: Parts,
        mut payload: Payload,
        requester: Requester,
        profile: &'static ClientProfile,
        exchange: &mut Exchange,
    ) -> Result<Response> {
        let admit_response = |response| {
            self.pools.documents.admit_response(response, &exchange.connection.slot.eviction)
        };
        let header_count = head.headers.len();
        if header_count > MAX_HEADER_COUNT && find_replication_header(&head.headers).is_none() {
            let message = format!(
                "The request has {header_count} headers, but the limit is {MAX_HEADER_COUNT}."
            );
            return Err(ErrorCode::RequestHeaderSectionTooLarge.with_message(message));
        }
        let target = parse_target(&head, &self.config.domains)?;
        let is_admin_call =
            target.bucket.starts_with('_') && head.uri.path().starts_with(ADMIN_PATH_PREFIX);
        let admin_access = is_admin_call.then(|| self.admin.get_access(head.uri.path()));
        exchange.audit.lock_fields().set_target(&target, admin_access, &self.config);
        if is_admin_call && UNSIGNED_PATHS.contains(&head.uri.path()) {
            exchange.operation = "Monitor";
            exchange.audit.lock_fields().level = AuditLevel::Nothing;
            if head.uri.path() == HEALTH_PATH
                && let Some(reason) = self.find_withdrawal_reason()
            {
                let message = format!("Please use another node: {reason}.");
                return Err(ErrorCode::ServiceUnavailable.with_message(message));
            }
            let _permit = self.pools.monitoring.acquire_permit(requester, exchange.arrival).await?;
            return admit_response(self.admin.handle_request(&head, &[], "").await?).await;
        }

        if head.method == Method::OPTIONS {
            exchange.operation = "Preflight";
            return self.answer_preflight(&head, &target.bucket, requester).await;
        }

        let query = Query::parse(head.uri.query().unwrap_or_default())?;
        exchange.audit.lock_fields().set_query(&query);
        let claimed_key = match find_key_id(&head, &query) {
            // Admin calls must work without a quorum, and no created key may make one.
            Some(key_id) if is_admin_call => Ok(self.find_known_key(key_id)),
            Some(key_id) => self.look_up_key(key_id, requester, exchange.arrival).await,
            None => Ok(None),
        };
        let cluster = &self.gateway.cluster;
        if !cluster.peer_clocks.has_readings() {
            cluster.peer_clocks.survey_nodes(cluster, &cluster.get_local_set()).await;
        }
        let authentication = claimed_key.and_then(|claimed_key| {
            authenticate_by_clocks(&cluster.peer_clocks, &mut head, &query, |head, now| {
                authenticate_request(head, &query, &target, claimed_key.as_ref(), now)
            })
        });
        if !is_admin_call && let Ok(operation) = identify_operation(&head, &query, &target) {
            exchange.audit.lock_fields().set_operation(operation);
        }
        let Authentication { access_key, signing } = authentication.inspect_err(|_| {
            let key_id = find_claimed_key_id(&head, &query, &self.access_keys.borrow());
            exchange.audit.lock_fields().set_claimed_key(key_id);
        })?;
        Span::current().record("access_key", &access_key.id);
        payload.signing = signing;
        let (id, arrival, service) = (exchange.id, exchange.arrival, self.clone());
        let isolation = self.isolation.start_watch(requester.client, &head);
        let audit = exchange.audit.clone();
        let mut request = Request {
            id,
            arrival,
            client: requester.client,
            profile,
            head,
            query,
            target,
            access_key,
            audit,
            watch: RequestWatch::new(&self.gateway.environment, arrival),
            client_left: Default::default(),
            isolation,
            service,
        };
        exchange.audit.lock_fields().set_authenticated_request(&request);

        let revocation = request.check_known_revocations();
        if let Some(access) = admin_access {
            exchange.operation = "Admin";
            revocation?;
            authorize_admin_call(&request.access_key, access)?;
            let _permit = self.pools.admin.acquire_permit(requester, exchange.arrival).await?;
            return admit_response(request.run_admin_call(payload).await?).await;
        }

        let operation = revocation.and(select_operation(&request))?;
        exchange.operation = operation.get_name();
        request.authorize_operation(operation)?;
        if operation == Operation::GetObject {
            *exchange.connection.drain_token.lock() = Some(self.downloads.token());
        }
        if exchange.connection.slot.is_reserve_in_use() {
            return Err(ErrorCode::SlowDown.with_message("The node has too many connections."));
        }
        request.start_watching(operation, &exchange.connection);
        let set_isolation = request.watch_set_isolation(exchange.connection.clone());
        let run_with_permit = async {
            let permit = request.acquire_pool_permit(operation).await?.map(Arc::new);
            // An operation that continues after its client has left owns the request, and so the permit.
            request.head.extensions.insert(permit.clone());
            let pace_refusal = request.create_refusal_pacer(operation);
            Ok((run_operation(operation, request, payload).await.map_err(pace_refusal)?, permit))
        };
        let (response, permit) = tokio::select! {
            biased;
            error = set_isolation => Err(error),
            result = run_with_permit => result,
        }?;
        Ok(admit_response(response).await?.hold_until_sent(permit))
    }
}

fn authorize_admin_call(key: &AccessKey, access: AdminAccess) -> Result<()> {
    let message = match access {
        _ if key.admin => return Ok(()),
        AdminAccess::Monitor if key.monitor => return Ok(()),
        AdminAccess::Monitor => "This call needs an admin key or a monitoring key.",
        AdminAccess::Read | AdminAccess::Change => "This call needs an admin key.",
    };
    Err(ErrorCode::AccessDenied.with_message(message))
}

impl Exchange {
    fn record_outcome(&self, result: &Result<Response>) {
        let (operation, duration) = (self.operation, self.arrival.elapsed());
        let status = result.as_ref().map_or_else(S3Error::get_status, Response::status);
        let is_failure = status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED;
        let status = status.as_u16();
        histogram!("barrow_s3_request_duration_seconds", "operation" => operation).record(duration);

        let duration_ms = duration.as_millis() as u64;
        match result {
            Err(error) if is_failure => warn!(operation, status, duration_ms, %error, "failed"),
            Err(error) => info!(operation, status, duration_ms, %error, "refused"),
            // These start and end uploads and delete data. Parts and reads are far more numerous.
            Ok(_) if matches!(self.method, Method::POST | Method::DELETE) => {
                info!(operation, status, duration_ms, "answered");
            }
            Ok(_) => debug!(operation, status, duration_ms, "answered"),
        }
    }
}
