//! The calls of `reset-set`, `salvage`, `confirm-records` and `erase-retired`.

use std::time::Duration;

use barrow_maintenance::{
    ResetReport, RetirementError, SalvageEntry, SalvagePage, SalvageSource, SalvageSources,
};
use barrow_s3::{ErrorCode, Response, Result, S3Error};
use barrow_types::{ObjectKey, SetGeneration, SetId};
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;
use crate::{AdminApi, decode_call, encode_reply};

/// These calls take longer the more keys or files a set has.
const CALL_TIMEOUT: Duration = Duration::from_hours(12);

#[derive(Serialize, Deserialize)]
pub struct ResetSet {
    /// Release 0.2.0 lacks this name, and so refuses the call instead of reviving the set.
    #[serde(rename = "retired_set", alias = "set")]
    pub set: SetId,
}

impl AdminCall for ResetSet {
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
    const NAME: &str = "salvage-sources";
    const IS_REPEATABLE: bool = true;
    type Reply = SalvageSources;
}

#[derive(Serialize, Deserialize)]
pub struct ListSalvageEntries {
    pub source: SalvageSource,
    pub start: String,
}

impl AdminCall for ListSalvageEntries {
    const NAME: &str = "salvage-list";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = SalvagePage;
}

#[derive(Serialize, Deserialize)]
pub struct SalvageRecords {
    pub source: SalvageSource,
}

impl AdminCall for SalvageRecords {
    const NAME: &str = "salvage-records";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    /// Why records may be missing.
    type Reply = Option<String>;
}

#[derive(Serialize, Deserialize)]
pub struct SalvageKey {
    pub source: SalvageSource,
    pub key: ObjectKey,
}

impl AdminCall for SalvageKey {
    const NAME: &str = "salvage-key";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = Vec<SalvageEntry>;
}

#[derive(Serialize, Deserialize)]
pub struct EraseRetired {
    pub set: SetId,
}

impl AdminCall for EraseRetired {
    const NAME: &str = "erase-retired";
    const TIMEOUT: Duration = CALL_TIMEOUT;
    const IS_REPEATABLE: bool = true;
    type Reply = ();
}

/// Accepts the buckets and revocations as they are, which ends the suspension of access keys.
#[derive(Serialize, Deserialize)]
pub struct ConfirmRecords;

impl AdminCall for ConfirmRecords {
    const NAME: &str = "confirm-records";
    const IS_REPEATABLE: bool = true;
    type Reply = ();
}

/// Fails as unsupported unless `name` is a call of this module.
pub(crate) async fn route_call(
    api: &AdminApi,
    name: &str,
    body: &[u8],
    signer_id: &str,
) -> Result<Response> {
    let (administration, gateway) = (&api.node.administration, &api.node.gateway);
    match name {
        ResetSet::NAME => {
            let ResetSet { set } = decode_call(body)?;
            encode_result::<ResetSet>(administration.reset_set(set, signer_id).await)
        }
        ConfirmRecords::NAME => {
            encode_reply::<ConfirmRecords>(gateway.close_record_gaps(SetGeneration::FIRST).await?)
        }
        FindSalvageSources::NAME => {
            let FindSalvageSources { paths } = decode_call(body)?;
            encode_result::<FindSalvageSources>(administration.find_salvage_sources(&paths).await)
        }
        ListSalvageEntries::NAME => {
            let ListSalvageEntries { source, start } = decode_call(body)?;
            encode_result::<ListSalvageEntries>(
                administration.list_salvage_entries(&source, &start).await,
            )
        }
        SalvageRecords::NAME => {
            let SalvageRecords { source } = decode_call(body)?;
            encode_result::<SalvageRecords>(administration.salvage_records(&source).await)
        }
        SalvageKey::NAME => {
            let SalvageKey { source, key } = decode_call(body)?;
            encode_result::<SalvageKey>(administration.salvage_key(&source, &key).await)
        }
        EraseRetired::NAME => {
            let EraseRetired { set } = decode_call(body)?;
            encode_result::<EraseRetired>(administration.erase_retired_data(set).await)
        }
        _ => Err(S3Error::from_unsupported(format!("The admin call {name:?}"))),
    }
}

fn encode_result<C: AdminCall>(result: Result<C::Reply, RetirementError>) -> Result<Response> {
    encode_reply::<C>(result.map_err(convert_error)?)
}

pub(crate) fn convert_error(error: RetirementError) -> S3Error {
    let code = match error {
        RetirementError::UnknownSet { .. }
        | RetirementError::SetNotLost { .. }
        | RetirementError::HigherGeneration { .. }
        | RetirementError::NoOldDisk { .. }
        | RetirementError::InvalidOldDisk(_) => ErrorCode::InvalidRequest,
        _ => ErrorCode::ServiceUnavailable,
    };
    code.with_message(error.to_string())
}
