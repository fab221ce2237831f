//! The paths under `/_barrow/`: health, metrics and the admin [`calls`].

pub mod calls;
mod revoke_key;
mod uploads;

use barrow_admission::{Admission, Refusal};
use barrow_store::local_disks::FormatError;
use barrow_store::status::Inspection;
use barrow_store::{CallError, Store};
use barrow_topology::FaultsConfig;
use barrow_types::{NodeId, UploadId};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use metrics_exporter_prometheus::PrometheusHandle;

use self::calls::*;
pub use self::revoke_key::RevokeKey;
use crate::error::{ErrorCode, Result, S3Error};
use crate::response::{Response, ResponseExt, create_body};

pub struct AdminApi {
    pub store: Store,
    pub admission: Admission,
    pub faults: FaultsConfig,
    pub metrics: PrometheusHandle,
}

impl AdminApi {
    /// The caller has verified the admin key `signer_id`, except for the health and metrics paths.
    pub(crate) async fn handle_request(
        &self,
        head: &Parts,
        body: &[u8],
        signer_id: &str,
    ) -> Result<Response> {
        match head.uri.path() {
            "/_barrow/health" => self.check_health().await,
            "/_barrow/metrics" => {
                Ok(create_response("text/plain; version=0.0.4", self.metrics.render()))
            }
            path => match path.strip_prefix(PATH_PREFIX) {
                // Boxed, so that the future of every S3 request does not have the size of this one.
                Some(name) => Box::pin(self.route_call(name, body, signer_id)).await,
                _ => Err(S3Error::from_unsupported(path)),
            },
        }
    }

    /// A node can serve clients without its own disks, but not without the other nodes.
    async fn check_health(&self) -> Result<Response> {
        if self.store.probe_isolation().await {
            return Err(Refusal::Isolated.into());
        }
        Ok(create_response("text/plain", "ok\n"))
    }

    async fn route_call(&self, name: &str, body: &[u8], signer_id: &str) -> Result<Response> {
        let store = &self.store;
        match name {
            GetNodeReport::NAME => encode_reply::<GetNodeReport>(self.get_node_report()),
            GetClusterStatus::NAME => {
                encode_reply::<GetClusterStatus>(store.get_cluster_status().await)
            }
            InspectKey::NAME => {
                encode_reply::<InspectKey>(self.inspect_key(decode_call(body)?).await?)
            }
            VerifyObject::NAME => {
                let VerifyObject { key } = decode_call(body)?;
                encode_reply::<VerifyObject>(store.verify_object(&key).await?)
            }
            ListUploads::NAME => {
                let ListUploads { limit } = decode_call(body)?;
                encode_reply::<ListUploads>(uploads::list_uploads(store, limit).await?)
            }
            ListKeysAtRisk::NAME => {
                let ListKeysAtRisk { set, start } = decode_call(body)?;
                if !store.map.list_sets().any(|known| known == set) {
                    return Err(FormatError::UnknownSet { set: set.0 }.into());
                }
                encode_reply::<ListKeysAtRisk>(store.list_keys_at_risk(set, start).await?)
            }
            DeleteLostObject::NAME => {
                let DeleteLostObject { key, upload_id } = decode_call(body)?;
                let upload_id = parse_upload_id(&upload_id)?;
                encode_reply::<DeleteLostObject>(store.delete_lost_object(&key, upload_id).await?)
            }
            StartRepair::NAME => {
                encode_reply::<StartRepair>(self.describe_failures(store.start_repair().await))
            }
            StartScrub::NAME => {
                encode_reply::<StartScrub>(self.describe_failures(store.start_scrub().await))
            }
            ChangeFaults::NAME => {
                encode_reply::<ChangeFaults>(self.change_faults(decode_call(body)?).await?)
            }
            FormatCluster::NAME => encode_reply::<FormatCluster>(store.format_cluster().await?),
            ResetSet::NAME => {
                let ResetSet { set } = decode_call(body)?;
                encode_reply::<ResetSet>(store.reset_set(set).await?)
            }
            RevokeKey::NAME => {
                let call: RevokeKey = decode_call(body)?;
                encode_reply::<RevokeKey>(call.execute(store, signer_id).await?)
            }
            _ => Err(S3Error::from_unsupported(format!("The admin call {name:?}"))),
        }
    }

    fn get_node_report(&self) -> NodeReport {
        let metrics = self.metrics.render();
        let get_counter = |name| {
            let parse_line = |line: &str| line.strip_prefix(name)?.trim().parse().ok();
            metrics.lines().find_map(parse_line).unwrap_or(0)
        };
        let gateway = GatewayStatus {
            node: self.store.map.get_node(self.store.node).name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            admission: self.admission.get_status(),
            received_bytes: get_counter("barrow_s3_received_bytes_total"),
            sent_bytes: get_counter("barrow_s3_sent_bytes_total"),
        };
        NodeReport { gateway, disks: self.store.list_disk_statuses() }
    }

    async fn inspect_key(&self, InspectKey { key, upload_id }: InspectKey) -> Result<Inspection> {
        let Some(text) = upload_id else { return Ok(self.store.inspect_object(&key).await?) };
        Ok(self.store.inspect_upload(&key, parse_upload_id(&text)?).await?)
    }

    async fn change_faults(&self, call: ChangeFaults) -> Result<NodeFailures> {
        if !self.faults.enabled {
            let message =
                "Fault injection needs faults.enabled = true in the nodes' configuration.";
            return Err(ErrorCode::AccessDenied.with_message(message));
        }
        let find_disk = |name| {
            self.store.map.find_disk(name).ok_or_else(|| S3Error::from_invalid_value("disk", name))
        };
        let disk = call.disk.as_deref().map(find_disk).transpose()?;
        Ok(self.describe_failures(self.store.change_faults(disk, call.change).await))
    }

    fn describe_failures(&self, failures: Vec<(NodeId, CallError)>) -> NodeFailures {
        let describe_failure =
            |(node, error)| format!("{}: {error}", self.store.map.get_node(node).name);
        failures.into_iter().map(describe_failure).collect()
    }
}

impl From<FormatError> for S3Error {
    fn from(error: FormatError) -> Self {
        let code = match error {
            FormatError::DisksUnavailable { .. } | FormatError::Disk { .. } => {
                ErrorCode::ServiceUnavailable
            }
            _ => ErrorCode::InvalidRequest,
        };
        code.with_message(error.to_string())
    }
}

fn parse_upload_id(text: &str) -> Result<UploadId> {
    text.parse().map_err(|_| S3Error::from_invalid_value("upload_id", text))
}

fn decode_call<C: AdminCall>(body: &[u8]) -> Result<C> {
    serde_json::from_slice(body).map_err(|error| {
        ErrorCode::InvalidRequest
            .with_message(format!("The {} call is malformed: {error}.", C::NAME))
    })
}

fn encode_reply<C: AdminCall>(reply: C::Reply) -> Result<Response> {
    let json = serde_json::to_vec(&reply)
        .map_err(|error| ErrorCode::InternalError.with_message(error.to_string()))?;
    Ok(create_response("application/json", json))
}

fn create_response(content_type: &str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(create_body(body));
    response.set_header(CONTENT_TYPE, content_type);
    response
}
