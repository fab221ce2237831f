//! The paths under `/_barrow/`: health, metrics and the admin [`calls`].

mod access_keys;
pub mod calls;
mod confirm_clock;
mod copies;
mod key_proofs;
mod listing;
mod moves;
mod quotas;
pub mod retirement;
mod revoke_key;
mod secret_digests;
mod stop_check;
pub mod traffic;

use std::sync::Arc;

use async_trait::async_trait;
use barrow_admission::{Admission, Refusal};
use barrow_config::{AccessKey, FaultsConfig};
use barrow_maintenance::ResetRequest;
use barrow_maintenance::{FormatError, RetirementError};
use barrow_node::Node;
use barrow_protocol::messages;
use barrow_protocol::reports::Inspection;
use barrow_set_client::CallError;
use barrow_types::version::NEWEST_VERSION;
use barrow_types::{DiskId, NodeId, UploadId};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::sync::watch;

pub use crate::access_keys::{CreateKey, EncryptKeys, KeyDescription, ListKeys, NewKey};
use crate::calls::*;
pub use crate::confirm_clock::ConfirmClock;
pub use crate::copies::{CompareCopies, ComparisonPage, RefillObject, RefillProgress};
pub use crate::key_proofs::{KEY_PROOFS_HEADER, format_key_proofs};
pub use crate::moves::{CancelSetCreation, ControlDrains, CreateSets, RemoveNodes, SuspendSpares};
pub use crate::quotas::{GetQuota, MeasurePrefix, SetQuota};
pub use crate::revoke_key::RevokeKey;
pub use crate::secret_digests::GetSecretDigests;
pub use crate::stop_check::CheckStop;
use crate::traffic::{GetTrafficHistory, TrafficMonitor};
use barrow_s3::{
    AdminAccess, AdminHandler, ErrorCode, QuorumRequirement, Result, S3Error, parse_version_id,
};
use barrow_s3::{Response, ResponseExt, create_body};

pub struct AdminApi {
    pub node: Arc<Node>,
    pub access_keys: watch::Receiver<Vec<AccessKey>>,
    pub admission: Admission,
    pub faults: FaultsConfig,
    pub metrics: PrometheusHandle,
    pub traffic: Arc<TrafficMonitor>,
}

#[async_trait]
impl AdminHandler for AdminApi {
    fn get_access(&self, path: &str) -> AdminAccess {
        match path.strip_prefix(PATH_PREFIX) {
            None
            | Some(
                GetNodeReport::NAME
                | GetLayout::NAME
                | GetClusterStatus::NAME
                | CheckStop::NAME
                | GetTrafficHistory::NAME
                | GetQuota::NAME
                | ListSets::NAME
                | ListUploads::NAME,
            ) => AdminAccess::Monitor,
            Some(
                InspectKey::NAME
                | VerifyObject::NAME
                | ListKeys::NAME
                | MeasurePrefix::NAME
                | ListKeysAtRisk::NAME
                | ListAvailable::NAME
                | GetSecretDigests::NAME,
            ) => AdminAccess::Read,
            Some(_) => AdminAccess::Change,
        }
    }

    fn get_quorum_requirement(&self, path: &str) -> QuorumRequirement {
        match path.strip_prefix(PATH_PREFIX) {
            Some(
                GetNodeReport::NAME
                | GetLayout::NAME
                | GetSecretDigests::NAME
                | GetTrafficHistory::NAME
                | ChangeFaults::NAME,
            ) => QuorumRequirement::Probe,
            Some(GetClusterStatus::NAME | CheckStop::NAME | ListUploads::NAME) => {
                QuorumRequirement::Diagnostic
            }
            Some(FormatCluster::NAME | ResetRequest::NAME) => QuorumRequirement::Recovery,
            _ => QuorumRequirement::Required,
        }
    }

    async fn handle_request(&self, head: &Parts, body: &[u8], signer_id: &str) -> Result<Response> {
        match head.uri.path() {
            "/_barrow/health" => self.check_health().await,
            "/_barrow/metrics" => {
                Ok(create_response("text/plain; version=0.0.4", self.render_metrics()))
            }
            path => match path.strip_prefix(PATH_PREFIX) {
                Some(name) => {
                    if !matches!(self.get_quorum_requirement(path), QuorumRequirement::Required) {
                        self.check_key_proofs(&head.headers, signer_id).await?;
                    }
                    self.route_call(name, body, signer_id).await
                }
                _ => Err(S3Error::from_unsupported(path)),
            },
        }
    }
}

impl AdminApi {
    /// A node can serve clients without its own disks, but not without the other nodes.
    async fn check_health(&self) -> Result<Response> {
        if self.node.cluster.probe_isolation().await {
            return Err(Refusal::Isolated.into());
        }
        Ok(create_response("text/plain", "ok\n"))
    }

    async fn route_call(&self, name: &str, body: &[u8], signer_id: &str) -> Result<Response> {
        let administration = &self.node.administration;
        match name {
            GetNodeReport::NAME => encode_reply::<GetNodeReport>(self.get_node_report()),
            GetClusterStatus::NAME => {
                // The command of 0.2 sends no arguments.
                let call: GetClusterStatus = decode_call(body).unwrap_or_default();
                encode_reply::<GetClusterStatus>(match call.is_sample {
                    true => administration.sample_cluster_status().await,
                    false => administration.get_cluster_status().await,
                })
            }
            CheckStop::NAME => encode_reply::<CheckStop>(
                decode_call::<CheckStop>(body)?.execute(&self.node).await?,
            ),
            GetSecretDigests::NAME => encode_reply::<GetSecretDigests>(
                self.node.config_summary.lock().secret_digests.clone(),
            ),
            GetTrafficHistory::NAME => {
                encode_reply::<GetTrafficHistory>(self.traffic.list_samples(decode_call(body)?))
            }
            GetLayout::NAME => encode_reply::<GetLayout>(self.get_layout().await),
            ListSets::NAME => {
                self.node.cluster.refresh_map().await?;
                encode_reply::<ListSets>(self.node.cluster.get_map().list_sets().collect())
            }
            ListAvailable::NAME => encode_reply::<ListAvailable>(
                listing::list_available(&self.node.gateway, decode_call(body)?).await?,
            ),
            InspectKey::NAME => {
                encode_reply::<InspectKey>(self.inspect_key(decode_call(body)?).await?)
            }
            VerifyObject::NAME => {
                let VerifyObject { key, version_id } = decode_call(body)?;
                let version = parse_version_id("--version-id", version_id.as_deref())?;
                encode_reply::<VerifyObject>(administration.verify_object(&key, version).await?)
            }
            ListUploads::NAME => {
                let ListUploads { limit } = decode_call(body)?;
                encode_reply::<ListUploads>(administration.list_uploads(limit).await)
            }
            ListKeysAtRisk::NAME => {
                let ListKeysAtRisk { set, start } = decode_call(body)?;
                if self.node.cluster.fetch_set(set).await?.is_none() {
                    return Err(retirement::convert_error(RetirementError::UnknownSet {
                        set: set.0,
                    }));
                }
                encode_reply::<ListKeysAtRisk>(administration.list_keys_at_risk(set, start).await?)
            }
            DeleteLostObject::NAME => {
                let DeleteLostObject { key, upload_id } = decode_call(body)?;
                let upload_id = parse_upload_id(&upload_id)?;
                encode_reply::<DeleteLostObject>(
                    administration.delete_lost_object(&key, upload_id).await?,
                )
            }
            StartRepair::NAME => encode_reply::<StartRepair>(
                self.describe_failures(administration.start_repair().await),
            ),
            ControlScrub::NAME => {
                let ControlScrub { disk, is_cancellation } = decode_call(body)?;
                let call = messages::ControlScrub { disk: self.find_disk(disk)?, is_cancellation };
                encode_reply::<ControlScrub>(
                    self.describe_failures(administration.control_scrub(call).await),
                )
            }
            ChangeFaults::NAME => {
                encode_reply::<ChangeFaults>(self.change_faults(decode_call(body)?).await?)
            }
            FormatCluster::NAME => encode_reply::<FormatCluster>(
                administration.format_cluster().await.map_err(convert_format_error)?,
            ),
            ConfirmClock::NAME => encode_reply::<ConfirmClock>(
                decode_call::<ConfirmClock>(body)?.execute(&self.node.cluster).await?,
            ),
            CreateKey::NAME => {
                encode_reply::<CreateKey>(self.create_key(decode_call(body)?, signer_id).await?)
            }
            ListKeys::NAME => encode_reply::<ListKeys>(self.list_keys().await?),
            EncryptKeys::NAME => {
                encode_reply::<EncryptKeys>(self.node.gateway.confirm_key_encryption().await?)
            }
            GetQuota::NAME => encode_reply::<GetQuota>(self.get_quota(decode_call(body)?).await?),
            SetQuota::NAME => encode_reply::<SetQuota>(self.set_quota(decode_call(body)?).await?),
            MeasurePrefix::NAME => {
                encode_reply::<MeasurePrefix>(self.measure_prefix(decode_call(body)?).await?)
            }
            CompareCopies::NAME => encode_reply::<CompareCopies>(
                Box::pin(self.compare_copies(decode_call(body)?)).await?,
            ),
            RefillObject::NAME => encode_reply::<RefillObject>(
                Box::pin(self.refill_object(decode_call(body)?)).await?,
            ),
            ControlDrains::NAME => encode_reply::<ControlDrains>(
                Box::pin(decode_call::<ControlDrains>(body)?.execute(&self.node)).await?,
            ),
            CreateSets::NAME => encode_reply::<CreateSets>(
                Box::pin(decode_call::<CreateSets>(body)?.execute(&self.node)).await?,
            ),
            CancelSetCreation::NAME => encode_reply::<CancelSetCreation>(
                Box::pin(CancelSetCreation.execute(&self.node)).await?,
            ),
            RemoveNodes::NAME => encode_reply::<RemoveNodes>(
                Box::pin(decode_call::<RemoveNodes>(body)?.execute(&self.node)).await?,
            ),
            SuspendSpares::NAME => encode_reply::<SuspendSpares>(
                decode_call::<SuspendSpares>(body)?.execute(&self.node).await?,
            ),
            RevokeKey::NAME => {
                let call: RevokeKey = decode_call(body)?;
                if let Err(error) = self.refuse_secret(&call.key_id)
                    // The id of an existing key may look like a secret.
                    && !RevokeKey::is_known_key(&self.node, &call.key_id).await?
                {
                    return Err(error);
                }
                encode_reply::<RevokeKey>(call.execute(&self.node, signer_id).await?)
            }
            _ => Box::pin(retirement::route_call(self, name, body)).await,
        }
    }

    /// Omits the series of disks whose members have moved, which are not a number.
    fn render_metrics(&self) -> String {
        self.metrics
            .render()
            .split_inclusive('\n')
            .filter(|line| !line.ends_with(" NaN\n"))
            .collect()
    }

    fn get_node_report(&self) -> NodeReport {
        let gateway = GatewayStatus {
            node: self.node.cluster.map.get_node(self.node.cluster.node).name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            admission: self.admission.get_status(),
            traffic: self.traffic.measure_traffic(),
        };
        let sets = self.node.cluster.list_sets();
        NodeReport {
            gateway,
            disks: self.node.list_disk_statuses(),
            newest_version: NEWEST_VERSION,
            failed_disk_count: sets.iter().map(|set| set.get_health().failed.len()).sum(),
        }
    }

    async fn get_layout(&self) -> Layout {
        let cluster = &self.node.cluster;
        futures::join!(
            cluster.attempt_map_refresh(),
            self.node.administration.attempt_move_refresh()
        );
        Layout {
            active_set_count: cluster.count_active_sets(),
            map: cluster.get_map().as_ref().clone(),
            join_error: self.node.get_join_error(),
            pending_set_count: self.node.administration.count_pending_sets(),
        }
    }

    async fn inspect_key(
        &self,
        InspectKey { key, upload_id, version_id }: InspectKey,
    ) -> Result<Inspection> {
        let Some(text) = upload_id else {
            let version = parse_version_id("--version-id", version_id.as_deref())?;
            return Ok(self.node.administration.inspect_object(&key, version).await?);
        };
        Ok(self.node.administration.inspect_upload(&key, parse_upload_id(&text)?).await?)
    }

    async fn change_faults(&self, call: ChangeFaults) -> Result<NodeFailures> {
        if !self.faults.enabled {
            let message =
                "Fault injection needs faults.enabled = true in the nodes' configuration.";
            return Err(ErrorCode::AccessDenied.with_message(message));
        }
        let disk = self.find_disk(call.disk)?;
        let failures = self.node.administration.change_faults(disk, call.change, call.errno).await;
        Ok(self.describe_failures(failures))
    }

    fn find_disk(&self, name: Option<String>) -> Result<Option<DiskId>> {
        let Some(name) = name else { return Ok(None) };
        let disk = self.node.cluster.get_map().find_disk(&name);
        disk.map(Some).ok_or_else(|| S3Error::from_invalid_value("disk", &name))
    }

    fn describe_failures(&self, failures: Vec<(NodeId, CallError)>) -> NodeFailures {
        let describe_failure =
            |(node, error)| format!("{}: {error}", self.node.cluster.get_map().get_node_name(node));
        failures.into_iter().map(describe_failure).collect()
    }
}

fn convert_format_error(error: FormatError) -> S3Error {
    let code = match error {
        FormatError::SetLost { .. } | FormatError::AlreadyFormatted => ErrorCode::InvalidRequest,
        _ => ErrorCode::ServiceUnavailable,
    };
    code.with_message(error.to_string())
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
