//! The calls of `reset-set`, `salvage` and `erase-retired`.

use std::time::Duration;

use barrow_maintenance::{
    ResetReport, ResetRequest, RetirementError, SalvageEntry, SalvagePage, SalvageSource,
    SalvageSources,
};
use barrow_s3::{ErrorCode, Response, Result, S3Error};
use barrow_types::{ObjectKey, SetId};
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;
use crate::{AdminApi, decode_call, encode_reply};

/// These calls take longer the more keys or files a set has.
const CALL_TIMEOUT: Duration = Duration::from_hours(12);

impl AdminCall for ResetRequest {
    const NAME: &str = "reset-set";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = ResetReport;
}

#[derive(Serialize, Deserialize)]
pub struct FindSalvageSources {
    pub paths: Vec<String>,
}

impl AdminCall for FindSalvageSources {
    const NAME: &str = "find-salvage-sources";
    const IS_REPEATABLE: bool = true;
    type Reply = SalvageSources;
}

#[derive(Serialize, Deserialize)]
pub struct ListSalvageEntries {
    pub source: SalvageSource,
    pub start: String,
    pub exports: bool,
}

impl AdminCall for ListSalvageEntries {
    const NAME: &str = "list-salvage-entries";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = SalvagePage;
}

#[derive(Serialize, Deserialize)]
pub struct SalvageKey {
    pub source: SalvageSource,
    pub key: ObjectKey,
    pub exports: bool,
}

impl AdminCall for SalvageKey {
    // Release 0.4.0 would merge the old versions into the key, so it must not know this name.
    const NAME: &str = "salvage-versions";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = Vec<SalvageEntry>;
}

#[derive(Serialize, Deserialize)]
pub struct EraseRetired {
    pub set: SetId,
    /// Whether the data is erased although a salvage or a refill of lost objects needs it.
    #[serde(default)]
    pub abandons_lost_objects: bool,
}

impl AdminCall for EraseRetired {
    const NAME: &str = "erase-retired";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = ();
}

/// Ends the suspension of access keys that a reset by release 0.4.0 has begun.
#[derive(Serialize, Deserialize)]
pub struct EndSuspension;

impl AdminCall for EndSuspension {
    const NAME: &str = "end-suspension";
    const IS_REPEATABLE: bool = true;
    type Reply = ();
}

/// Fails as unsupported unless `name` is a call of this module.
pub(crate) async fn route_call(api: &AdminApi, name: &str, body: &[u8]) -> Result<Response> {
    let (administration, gateway) = (&api.node.administration, &api.node.gateway);
    match name {
        ResetRequest::NAME => {
            encode_result::<ResetRequest>(administration.reset_sets(&decode_call(body)?).await)
        }
        EndSuspension::NAME => encode_reply::<EndSuspension>(gateway.end_suspension().await?),
        FindSalvageSources::NAME => {
            let FindSalvageSources { paths } = decode_call(body)?;
            encode_result::<FindSalvageSources>(administration.find_salvage_sources(&paths).await)
        }
        ListSalvageEntries::NAME => {
            let ListSalvageEntries { source, start, exports } = decode_call(body)?;
            encode_result::<ListSalvageEntries>(
                administration.list_salvage_entries(&source, &start, exports).await,
            )
        }
        SalvageKey::NAME => {
            let SalvageKey { source, key, exports } = decode_call(body)?;
            encode_result::<SalvageKey>(
                administration.salvage_key(&source, &key, exports, &api.admission).await,
            )
        }
        EraseRetired::NAME => {
            encode_result::<EraseRetired>(erase_retired_data(api, decode_call(body)?).await)
        }
        _ => Err(S3Error::from_unsupported(format!("The admin call {name:?}"))),
    }
}

async fn erase_retired_data(api: &AdminApi, call: EraseRetired) -> Result<(), RetirementError> {
    // A remote that does not answer may have a copy.
    let may_have_copy = |key, version| async move {
        !matches!(api.node.delivery.find_remote_copy(&key, &version).await, Ok(None))
    };
    if !call.abandons_lost_objects {
        api.node.administration.check_erasure(call.set, may_have_copy).await?;
    }
    api.node.administration.erase_retired_data(call.set).await
}

fn encode_result<C: AdminCall>(result: Result<C::Reply, RetirementError>) -> Result<Response> {
    encode_reply::<C>(result.map_err(convert_error)?)
}

pub(crate) fn convert_error(error: RetirementError) -> S3Error {
    let code = match error {
        RetirementError::UnknownSet { .. }
        | RetirementError::SetNotLost { .. }
        | RetirementError::ClusterRecordsUnknown
        | RetirementError::TooFewDatabases { .. }
        | RetirementError::KeysTooLarge { .. }
        | RetirementError::ImportOutOfSpace { .. }
        | RetirementError::OtherSetLost { .. }
        | RetirementError::ResetPending { .. }
        | RetirementError::OldDataNeeded { .. }
        | RetirementError::NoOldDisk { .. }
        | RetirementError::InvalidOldDisk(_) => ErrorCode::InvalidRequest,
        _ => ErrorCode::ServiceUnavailable,
    };
    code.with_message(error.to_string())
}
