//! The lifecycle rules of a bucket. A rule with anything that would be ignored is refused.

use std::collections::{BTreeMap, BTreeSet};

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketSettings, Expiration, LifecycleRule};
use http::StatusCode;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::target::check_key_length;
use crate::protocol::time::{format_iso_date, parse_iso_date};
use crate::protocol::xml::{XmlWriter, parse_choice, parse_document};
use crate::request::Request;
use crate::response::{Response, respond_with_status, respond_with_xml};

/// Every write reads its bucket's settings, so they must stay small.
const MAX_RULE_COUNT: usize = 100;
const MAX_ID_LENGTH: usize = 255;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LifecycleConfiguration {
    #[serde(rename = "@xmlns")]
    _namespace: Option<IgnoredAny>,
    #[serde(default, rename = "Rule")]
    rules: Vec<RuleElement>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RuleElement {
    #[serde(rename = "ID")]
    id: Option<String>,
    status: String,
    prefix: Option<String>,
    filter: Option<Fields>,
    expiration: Option<Fields>,
    noncurrent_version_expiration: Option<Fields>,
    abort_incomplete_multipart_upload: Option<Fields>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

/// The children of any element of a rule. Each parent takes its own, and refuses the rest.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Fields {
    prefix: Option<String>,
    days: Option<String>,
    date: Option<String>,
    expired_object_delete_marker: Option<String>,
    noncurrent_days: Option<String>,
    days_after_initiation: Option<String>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

impl Fields {
    /// Returns the name and text of the only child, which must be one of `expected`.
    fn into_child(self, parent: &str, expected: &[&str]) -> Result<Option<(&'static str, String)>> {
        refuse_elements(&self.others)?;
        let children = [
            ("Prefix", self.prefix),
            ("Days", self.days),
            ("Date", self.date),
            ("ExpiredObjectDeleteMarker", self.expired_object_delete_marker),
            ("NoncurrentDays", self.noncurrent_days),
            ("DaysAfterInitiation", self.days_after_initiation),
        ];
        let mut children = children.into_iter().filter_map(|(name, text)| Some((name, text?)));
        match (children.next(), children.next()) {
            (None, _) if parent == "Filter" => Ok(None),
            (Some(child), None) if expected.contains(&child.0) => Ok(Some(child)),
            _ => Err(ErrorCode::MalformedXML
                .with_message(format!("{parent} must have only {}.", expected.join(" or ")))),
        }
    }
}

pub async fn get_lifecycle(request: &Request) -> Result<Response> {
    let rules = request.get_gateway().get_bucket(&request.target.bucket).await?.settings.lifecycle;
    if rules.is_empty() {
        let message = "The bucket has no lifecycle rules.";
        return Err(ErrorCode::NoSuchLifecycleConfiguration.with_message(message));
    }
    let mut xml = XmlWriter::new("LifecycleConfiguration");
    rules.iter().for_each(|rule| xml.add_parent("Rule", |xml| add_rule_elements(xml, rule)));
    Ok(respond_with_xml(xml))
}

pub async fn put_lifecycle(request: &Request, payload: Payload) -> Result<Response> {
    store_rules(request, parse_rules(&payload.read_document(request).await?)?).await?;
    Ok(Response::default())
}

pub async fn delete_lifecycle(request: &Request) -> Result<Response> {
    store_rules(request, Vec::new()).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

async fn store_rules(request: &Request, rules: Vec<LifecycleRule>) -> Result<(), StoreError> {
    let replace_rules = |settings: &mut BucketSettings| {
        settings.lifecycle.clone_from(&rules);
        Ok(())
    };
    request.get_gateway().change_bucket_settings(&request.target.bucket, replace_rules).await
}

fn parse_rules(document: &[u8]) -> Result<Vec<LifecycleRule>> {
    let LifecycleConfiguration { rules, .. } = parse_document(document)?;
    if !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        let message = format!("{} rules are listed, not 1 to {MAX_RULE_COUNT}.", rules.len());
        return Err(ErrorCode::MalformedXML.with_message(message));
    }
    let rules: Vec<_> = rules.into_iter().map(parse_rule).collect::<Result<_>>()?;
    let mut ids = BTreeSet::new();
    match rules.iter().find(|rule| rule.id.len() > MAX_ID_LENGTH || !ids.insert(&rule.id)) {
        Some(LifecycleRule { id, .. }) => Err(ErrorCode::InvalidArgument.with_message(format!(
            "The rule ID {id:.300?} must be unique and have at most {MAX_ID_LENGTH} bytes."
        ))),
        None => Ok(rules),
    }
}

fn parse_rule(element: RuleElement) -> Result<LifecycleRule> {
    refuse_elements(&element.others)?;
    let find_child = |fields: Option<Fields>, parent, expected: &[&str]| {
        fields.map_or(Ok(None), |fields| fields.into_child(parent, expected))
    };
    let find_days = |fields, parent, name| {
        find_child(fields, parent, &[name])?.map(|(name, text)| parse_days(name, &text)).transpose()
    };
    if element.filter.is_some() && element.prefix.is_some() {
        return Err(ErrorCode::MalformedXML.with_message("A rule has both Filter and Prefix."));
    }
    let has_filter = element.prefix.is_none();
    let filter = find_child(element.filter, "Filter", &["Prefix"])?;
    let expirations = ["Days", "Date", "ExpiredObjectDeleteMarker"];
    let expiration = find_child(element.expiration, "Expiration", &expirations)?;
    let rule = LifecycleRule {
        id: element.id.unwrap_or_else(|| format!("{:016x}", rand::random::<u64>())),
        is_enabled: parse_choice(
            "Status",
            &element.status,
            [("Enabled", true), ("Disabled", false)],
        )?,
        prefix: filter.map(|(_, prefix)| prefix).or(element.prefix).unwrap_or_default(),
        has_filter,
        expiration: expiration.map(|(name, text)| parse_expiration(name, &text)).transpose()?,
        noncurrent_days: find_days(
            element.noncurrent_version_expiration,
            "NoncurrentVersionExpiration",
            "NoncurrentDays",
        )?,
        incomplete_upload_days: find_days(
            element.abort_incomplete_multipart_upload,
            "AbortIncompleteMultipartUpload",
            "DaysAfterInitiation",
        )?,
    };
    if !rule.prefix.is_empty() {
        check_key_length(&rule.prefix)?;
    }
    if rule.expiration.is_none() && rule.noncurrent_days.or(rule.incomplete_upload_days).is_none() {
        let message = format!("The rule {:.300?} has no action.", rule.id);
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    Ok(rule)
}

fn parse_expiration(name: &str, text: &str) -> Result<Expiration> {
    match name {
        "Days" => parse_days(name, text).map(Expiration::Days),
        "Date" => {
            let date = parse_iso_date(text).filter(|date| date.0 % DAY_MS == 0);
            let message = || format!("Date is {text:.100?}, but must be a midnight in UTC.");
            date.map(Expiration::Date)
                .ok_or_else(|| ErrorCode::InvalidArgument.with_message(message()))
        }
        _ => parse_choice(name, text, [("true", true), ("false", false)])
            .map(Expiration::ExpiredObjectDeleteMarker),
    }
}

fn parse_days(name: &str, text: &str) -> Result<u32> {
    let message = || format!("{name} is {text:.100?}, but must be a positive integer.");
    let days = text.trim().parse().ok().filter(|&days| days > 0);
    days.ok_or_else(|| ErrorCode::InvalidArgument.with_message(message()))
}

fn refuse_elements(elements: &BTreeMap<String, IgnoredAny>) -> Result<()> {
    match elements.keys().next() {
        Some(name) => Err(S3Error::from_unsupported(format!("{name:.100?} in a lifecycle rule"))),
        None => Ok(()),
    }
}

fn add_rule_elements(xml: &mut XmlWriter, rule: &LifecycleRule) {
    xml.add_element("ID", &rule.id);
    if rule.has_filter {
        xml.add_parent("Filter", |xml| xml.add_element("Prefix", &rule.prefix));
    } else {
        xml.add_element("Prefix", &rule.prefix);
    }
    xml.add_element("Status", if rule.is_enabled { "Enabled" } else { "Disabled" });
    if let Some(expiration) = rule.expiration {
        xml.add_parent("Expiration", |xml| match expiration {
            Expiration::Days(days) => xml.add_element("Days", days),
            Expiration::Date(date) => xml.add_element("Date", format_iso_date(date)),
            Expiration::ExpiredObjectDeleteMarker(is_enabled) => {
                xml.add_element("ExpiredObjectDeleteMarker", is_enabled);
            }
        });
    }
    for (parent, name, days) in [
        ("NoncurrentVersionExpiration", "NoncurrentDays", rule.noncurrent_days),
        ("AbortIncompleteMultipartUpload", "DaysAfterInitiation", rule.incomplete_upload_days),
    ] {
        if let Some(days) = days {
            xml.add_parent(parent, |xml| xml.add_element(name, days));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_elements(elements: &str) -> Result<Vec<LifecycleRule>> {
        let rule = format!("<Rule><ID>a</ID><Status>Enabled</Status>{elements}</Rule>");
        parse_rules(format!("<LifecycleConfiguration>{rule}</LifecycleConfiguration>").as_bytes())
    }

    #[test]
    fn prefix_keeps_its_whitespace() {
        let elements =
            "<Filter><Prefix> tmp </Prefix></Filter><Expiration><Days>3</Days></Expiration>";
        let rule = parse_elements(elements).unwrap().remove(0);
        assert_eq!((&*rule.prefix, rule.expiration), (" tmp ", Some(Expiration::Days(3))));
    }

    #[test]
    fn rule_with_anything_that_would_be_ignored_is_refused() {
        use ErrorCode::*;
        let expiration = "<Expiration><Days>3</Days></Expiration>";
        let tag = "<Tag><Key>a</Key><Value>b</Value></Tag>";
        for (elements, expected) in [
            (format!("<Filter>{tag}</Filter>{expiration}"), NotImplemented),
            (
                format!("<Filter><And><Prefix>a</Prefix>{tag}</And></Filter>{expiration}"),
                NotImplemented,
            ),
            (
                format!("<Filter><ObjectSizeLessThan>1</ObjectSizeLessThan></Filter>{expiration}"),
                NotImplemented,
            ),
            (format!("<Filter>tmp/</Filter>{expiration}"), NotImplemented),
            (format!("<Filter><Days>3</Days></Filter>{expiration}"), MalformedXML),
            (format!("<Transition><Days>1</Days></Transition>{expiration}"), NotImplemented),
            (format!("{expiration}{expiration}"), MalformedXML),
            ("<Expiration><Days>0</Days></Expiration>".into(), InvalidArgument),
            ("<Expiration><Days>1</Days><Prefix>a</Prefix></Expiration>".into(), MalformedXML),
            ("<Expiration><Date>2030-01-01T01:00:00Z</Date></Expiration>".into(), InvalidArgument),
            ("<Prefix>a</Prefix>".into(), InvalidRequest),
        ] {
            assert_eq!(parse_elements(&elements).unwrap_err().code, expected, "{elements}");
        }
    }
}
