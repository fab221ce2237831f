//! Object lock: the setting of a bucket, and the retention and legal hold of a version.

use barrow_config::Right;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AttributeChange, DefaultRetention, ObjectLockSettings, RetentionPeriod,
};
use barrow_types::{ObjectKey, ObjectLock, Retention, RetentionMode};

use super::settings::change_settings;
use super::tagging::change_attributes;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::{Element, get_choice_name, parse_choice, parse_document};
use crate::protocol::time::{format_precise_date, parse_deadline};
use crate::protocol::versions::{DATE_HEADER, LEGAL_HOLD_HEADER, MODE_HEADER};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_xml};

pub const MODES: [(&str, RetentionMode); 2] =
    [("GOVERNANCE", RetentionMode::Governance), ("COMPLIANCE", RetentionMode::Compliance)];
pub const HOLD_STATES: [(&str, bool); 2] = [("ON", true), ("OFF", false)];
const MAX_RETENTION_YEARS: i64 = 100;

pub async fn get_configuration(request: &Request) -> Result<Response> {
    let settings = request.get_bucket_settings().await?.object_lock.ok_or_else(|| {
        ErrorCode::ObjectLockConfigurationNotFoundError
            .with_message("The bucket does not have object lock.")
    })?;
    let mut xml = XmlWriter::new("ObjectLockConfiguration");
    xml.add_element("ObjectLockEnabled", "Enabled");
    if let Some(DefaultRetention { mode, period }) = settings.default_retention {
        xml.add_parent("Rule", |xml| {
            xml.add_parent("DefaultRetention", |xml| {
                xml.add_element("Mode", get_choice_name(MODES, mode));
                match period {
                    RetentionPeriod::Days(days) => xml.add_element("Days", days),
                    RetentionPeriod::Years(years) => xml.add_element("Years", years),
                }
            });
        });
    }
    Ok(respond_with_xml(xml))
}

pub async fn put_configuration(request: &Request, payload: Payload) -> Result<Response> {
    let document = payload.read_document(request).await?;
    let root = parse_document(&document)?;
    let [state, rule] = root.split_fields(["ObjectLockEnabled", "Rule"])?;
    state.get_choice([("Enabled", ())])?;
    let default = rule.find_element()?.map(parse_default_retention);
    let lock = ObjectLockSettings { default_retention: default.transpose()? };
    drop(root);
    change_settings(request, &document, |it| it.set_object_lock(lock)).await?;
    Ok(Response::default())
}

fn parse_default_retention(rule: &Element) -> Result<DefaultRetention> {
    let [retention] = rule.split_fields(["DefaultRetention"])?;
    let [mode, days, years] = retention.get_element()?.split_fields(["Mode", "Days", "Years"])?;
    let mode = mode.get_choice(MODES)?;
    let check_period = |name: &str, value: i64, maximum: i64| {
        let message = || format!("{name} is {value}, but must be 1 to {maximum}.");
        let period = (1..=maximum).contains(&value).then_some(value as u32);
        period.ok_or_else(|| ErrorCode::InvalidRetentionPeriod.with_message(message()))
    };
    let period = match (days.find_number()?, years.find_number()?) {
        (Some(days), None) => {
            RetentionPeriod::Days(check_period("Days", days, 365 * MAX_RETENTION_YEARS)?)
        }
        (None, Some(years)) => {
            RetentionPeriod::Years(check_period("Years", years, MAX_RETENTION_YEARS)?)
        }
        _ => {
            let message = "DefaultRetention must have either Days or Years.";
            return Err(ErrorCode::MalformedXML.with_message(message));
        }
    };
    Ok(DefaultRetention { mode, period })
}

pub async fn get_retention(request: &Request) -> Result<Response> {
    let retention = read_lock(request, |lock| lock.retention).await?;
    Ok(respond_with_xml(format_retention(Some(retention))))
}

pub fn format_retention(retention: Option<Retention>) -> XmlWriter {
    let mut xml = XmlWriter::new("Retention");
    xml.add_optional("Mode", retention.map(|it| get_choice_name(MODES, it.mode)));
    xml.add_optional("RetainUntilDate", retention.map(|it| format_precise_date(it.until)));
    xml
}

/// An empty document removes the retention.
pub async fn put_retention(request: &Request, payload: Payload) -> Result<Response> {
    let root = parse_document(&payload.read_document(request).await?)?;
    let [mode, date] = root.split_fields(["Mode", "RetainUntilDate"])?;
    let (mode, date) = (mode.find_token()?, date.find_token()?);
    let retention = parse_retention(request, ("Mode", mode), ("RetainUntilDate", date))?;
    drop(root);
    let bypasses_governance = parse_bypass(request, &request.target)?;
    require_object_lock(request).await?;
    change_attributes(request, AttributeChange::Retention { retention, bypasses_governance }).await
}

pub async fn get_legal_hold(request: &Request) -> Result<Response> {
    let is_held = read_lock(request, |lock| lock.legal_hold).await?;
    Ok(respond_with_xml(format_legal_hold(is_held)))
}

pub fn format_legal_hold(is_held: bool) -> XmlWriter {
    let mut xml = XmlWriter::new("LegalHold");
    xml.add_element("Status", get_choice_name(HOLD_STATES, is_held));
    xml
}

pub async fn put_legal_hold(request: &Request, payload: Payload) -> Result<Response> {
    let root = parse_document(&payload.read_document(request).await?)?;
    let [status] = root.split_fields(["Status"])?;
    let is_held = status.get_choice(HOLD_STATES)?;
    drop(root);
    require_object_lock(request).await?;
    change_attributes(request, AttributeChange::LegalHold(is_held)).await
}

/// Returns the lock that a write asks for, and fails before its body if that cannot be granted.
pub async fn parse_lock_headers(request: &Request) -> Result<ObjectLock> {
    let mode = request.get_header(MODE_HEADER)?.map(str::to_ascii_uppercase);
    let date = request.get_header(DATE_HEADER)?;
    let retention = parse_retention(request, (MODE_HEADER, mode.as_deref()), (DATE_HEADER, date))
        .map_err(|error| ErrorCode::InvalidArgument.with_message(error.message))?;
    let legal_hold = request.parse_keyword(LEGAL_HOLD_HEADER, &HOLD_STATES)?;
    let lock = ObjectLock { retention, legal_hold };
    if lock != ObjectLock::default() {
        request.require_right(&request.target, Right::Lock)?;
        require_object_lock(request).await?;
    }
    Ok(lock)
}

pub fn add_lock_headers(lock: ObjectLock, response: &mut Response) {
    if let Some(Retention { mode, until }) = lock.retention {
        response.set_header(MODE_HEADER, get_choice_name(MODES, mode));
        response.set_header(DATE_HEADER, format_precise_date(until));
    }
    if let Some(is_held) = lock.legal_hold {
        response.set_header(LEGAL_HOLD_HEADER, get_choice_name(HOLD_STATES, is_held));
    }
}

/// Tools send the header with every deletion, so without the right it only has no effect.
pub fn parse_bypass(request: &Request, key: &ObjectKey) -> Result<bool> {
    let is_requested = request.parse_flag("x-amz-bypass-governance-retention")?;
    Ok(is_requested && request.require_right(key, Right::BypassGovernance).is_ok())
}

fn parse_retention(
    request: &Request,
    (mode_name, mode): (&str, Option<&str>),
    (date_name, date): (&str, Option<&str>),
) -> Result<Option<Retention>> {
    if mode.is_some() != date.is_some() {
        let message = format!("{mode_name} and {date_name} must be given together.");
        return Err(ErrorCode::MalformedXML.with_message(message));
    }
    let Some((mode, date)) = mode.zip(date) else { return Ok(None) };
    let mode = parse_choice(mode_name, mode, MODES)?;
    let until = parse_deadline(date).ok_or_else(|| S3Error::from_invalid_value(date_name, date))?;
    if until <= request.get_gateway().cluster.peer_clocks.compare_clocks().get_earliest_time() {
        let message = format!("{date_name} is {date:?}, but must be in the future.");
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    Ok(Some(Retention { mode, until }))
}

async fn read_lock<T>(request: &Request, select: fn(ObjectLock) -> Option<T>) -> Result<T> {
    let value = request.open_target().await.map(|opened| select(opened.info.attributes.lock));
    if !matches!(value, Ok(Some(_))) {
        require_object_lock(request).await?;
    }
    value?.ok_or_else(|| {
        ErrorCode::NoSuchObjectLockConfiguration
            .with_message("The version does not have this kind of lock.")
    })
}

async fn require_object_lock(request: &Request) -> Result<()> {
    let bucket = request.get_bucket().await?;
    Ok(bucket.settings.object_lock.map(drop).ok_or(StoreError::ObjectLockDisabled)?)
}
