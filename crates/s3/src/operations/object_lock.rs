//! Object lock: the setting of a bucket, and the retention and legal hold of a version.

use barrow_config::Right;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AttributeChange, DefaultRetention, ObjectLockSettings, RetentionPeriod,
};
use barrow_types::{ObjectKey, ObjectLock, Retention, RetentionMode};
use serde::Deserialize;

use super::tagging::change_attributes;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::time::{format_precise_date, parse_iso_date};
use crate::protocol::versions::{DATE_HEADER, LEGAL_HOLD_HEADER, MODE_HEADER};
use crate::protocol::xml::{XmlWriter, parse_choice, parse_document};
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_xml};

const MODES: [(&str, RetentionMode); 2] =
    [("GOVERNANCE", RetentionMode::Governance), ("COMPLIANCE", RetentionMode::Compliance)];
const HOLD_STATES: [(&str, bool); 2] = [("ON", true), ("OFF", false)];
const MAX_RETENTION_YEARS: i64 = 100;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectLockConfiguration {
    #[serde(default)]
    object_lock_enabled: String,
    rule: Option<RuleElement>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RuleElement {
    default_retention: DefaultRetentionElement,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct DefaultRetentionElement {
    mode: String,
    days: Option<i64>,
    years: Option<i64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RetentionElement {
    mode: Option<String>,
    retain_until_date: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LegalHoldElement {
    status: String,
}

pub async fn get_configuration(request: &Request) -> Result<Response> {
    let bucket = request.get_gateway().get_bucket(&request.target.bucket).await?;
    let settings = bucket.settings.object_lock.ok_or_else(|| {
        ErrorCode::ObjectLockConfigurationNotFoundError
            .with_message("The bucket does not have object lock.")
    })?;
    let mut xml = XmlWriter::new("ObjectLockConfiguration");
    xml.add_element("ObjectLockEnabled", "Enabled");
    if let Some(DefaultRetention { mode, period }) = settings.default_retention {
        xml.add_parent("Rule", |xml| {
            xml.add_parent("DefaultRetention", |xml| {
                xml.add_element("Mode", get_name(MODES, mode));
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
    let ObjectLockConfiguration { object_lock_enabled, rule } =
        parse_document(&payload.read_document(request).await?)?;
    parse_choice("ObjectLockEnabled", &object_lock_enabled, [("Enabled", ())])?;
    let default = rule.map(|rule| parse_default_retention(rule.default_retention));
    let lock = ObjectLockSettings { default_retention: default.transpose()? };
    let gateway = request.get_gateway();
    gateway.change_bucket_settings(&request.target.bucket, |it| it.set_object_lock(lock)).await?;
    Ok(Response::default())
}

fn parse_default_retention(element: DefaultRetentionElement) -> Result<DefaultRetention> {
    let mode = parse_choice("Mode", &element.mode, MODES)?;
    let check_period = |name: &str, value: i64, maximum: i64| {
        let message = || format!("{name} is {value}, but must be 1 to {maximum}.");
        let period = (1..=maximum).contains(&value).then_some(value as u32);
        period.ok_or_else(|| ErrorCode::InvalidRetentionPeriod.with_message(message()))
    };
    let period = match (element.days, element.years) {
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
    let mut xml = XmlWriter::new("Retention");
    xml.add_element("Mode", get_name(MODES, retention.mode));
    xml.add_element("RetainUntilDate", format_precise_date(retention.until));
    Ok(respond_with_xml(xml))
}

/// An empty document removes the retention.
pub async fn put_retention(request: &Request, payload: Payload) -> Result<Response> {
    let RetentionElement { mode, retain_until_date } =
        parse_document(&payload.read_document(request).await?)?;
    let (mode, date) = (mode.as_deref(), retain_until_date.as_deref());
    let retention = parse_retention(request, ("Mode", mode), ("RetainUntilDate", date))?;
    let bypasses_governance = parse_bypass(request, &request.target)?;
    require_object_lock(request).await?;
    change_attributes(request, AttributeChange::Retention { retention, bypasses_governance }).await
}

pub async fn get_legal_hold(request: &Request) -> Result<Response> {
    let is_held = read_lock(request, |lock| lock.legal_hold).await?;
    let mut xml = XmlWriter::new("LegalHold");
    xml.add_element("Status", get_name(HOLD_STATES, is_held));
    Ok(respond_with_xml(xml))
}

pub async fn put_legal_hold(request: &Request, payload: Payload) -> Result<Response> {
    let LegalHoldElement { status } = parse_document(&payload.read_document(request).await?)?;
    let is_held = parse_choice("Status", &status, HOLD_STATES)?;
    require_object_lock(request).await?;
    change_attributes(request, AttributeChange::LegalHold(is_held)).await
}

/// Returns the lock that a write asks for, and fails before its body if that cannot be granted.
pub async fn parse_lock_headers(request: &Request) -> Result<ObjectLock> {
    let (mode, date) = (request.get_header(MODE_HEADER)?, request.get_header(DATE_HEADER)?);
    let hold = request.get_header(LEGAL_HOLD_HEADER)?;
    let parse_lock = || {
        let retention = parse_retention(request, (MODE_HEADER, mode), (DATE_HEADER, date))?;
        let legal_hold = hold.map(|hold| parse_choice(LEGAL_HOLD_HEADER, hold, HOLD_STATES));
        Ok(ObjectLock { retention, legal_hold: legal_hold.transpose()? })
    };
    let lock = parse_lock()
        .map_err(|error: S3Error| ErrorCode::InvalidArgument.with_message(error.message))?;
    if lock != ObjectLock::default() {
        request.require_right(&request.target, Right::Lock)?;
        require_object_lock(request).await?;
    }
    Ok(lock)
}

pub fn add_lock_headers(lock: ObjectLock, response: &mut Response) {
    if let Some(Retention { mode, until }) = lock.retention {
        response.set_header(MODE_HEADER, get_name(MODES, mode));
        response.set_header(DATE_HEADER, format_precise_date(until));
    }
    if let Some(is_held) = lock.legal_hold {
        response.set_header(LEGAL_HOLD_HEADER, get_name(HOLD_STATES, is_held));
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
    let until = parse_iso_date(date).ok_or_else(|| S3Error::from_invalid_value(date_name, date))?;
    if until <= request.get_gateway().environment.get_timestamp() {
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
    let bucket = request.get_gateway().get_bucket(&request.target.bucket).await?;
    Ok(bucket.settings.object_lock.map(drop).ok_or(StoreError::ObjectLockDisabled)?)
}

fn get_name<T: PartialEq>([first, second]: [(&'static str, T); 2], value: T) -> &'static str {
    if first.1 == value { first.0 } else { second.0 }
}
