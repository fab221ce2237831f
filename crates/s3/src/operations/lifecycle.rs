//! The lifecycle rules of a bucket. A rule with anything that would be ignored is refused.

use barrow_protocol::records::{BucketSettings, Expiration, LifecycleRule};
use http::StatusCode;

use super::rules::{MAX_RULE_COUNT, check_rule_ids, parse_filter_text, parse_rule_id};
use super::settings::change_settings;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::{Element, Field, parse_document};
use crate::protocol::time::{format_iso_date, parse_deadline};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status, respond_with_xml};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// Terraform waits until a response has the value that it has requested.
const TRANSITION_SIZE_HEADER: &str = "x-amz-transition-default-minimum-object-size";
const DEFAULT_TRANSITION_SIZE: &str = "all_storage_classes_128K";

pub async fn get_lifecycle(request: &Request) -> Result<Response> {
    let rules = request.get_bucket_settings().await?.lifecycle;
    if rules.is_empty() {
        let message = "The bucket has no lifecycle rules.";
        return Err(ErrorCode::NoSuchLifecycleConfiguration.with_message(message));
    }
    let mut xml = XmlWriter::new("LifecycleConfiguration");
    rules.iter().for_each(|rule| xml.add_parent("Rule", |xml| add_rule_elements(xml, rule)));
    Ok(add_transition_size(respond_with_xml(xml)))
}

pub async fn put_lifecycle(request: &Request, payload: Payload) -> Result<Response> {
    if let Some(size) = request.get_header(TRANSITION_SIZE_HEADER)?
        && !size.eq_ignore_ascii_case(DEFAULT_TRANSITION_SIZE)
    {
        return Err(S3Error::from_unsupported(format!("{TRANSITION_SIZE_HEADER} {size:?}")));
    }
    let document = payload.read_document(request).await?;
    store_rules(request, &document, parse_rules(&document)?).await?;
    Ok(add_transition_size(Response::default()))
}

fn add_transition_size(mut response: Response) -> Response {
    response.set_header(TRANSITION_SIZE_HEADER, DEFAULT_TRANSITION_SIZE);
    response
}

pub async fn delete_lifecycle(request: &Request) -> Result<Response> {
    store_rules(request, &[], Vec::new()).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

async fn store_rules(request: &Request, document: &[u8], rules: Vec<LifecycleRule>) -> Result<()> {
    let replace_rules = |settings: &mut BucketSettings| {
        settings.lifecycle.clone_from(&rules);
        Ok(())
    };
    change_settings(request, document, replace_rules).await
}

fn parse_rules(document: &[u8]) -> Result<Vec<LifecycleRule>> {
    let root = parse_document(document)?;
    let [rules] = root.split_fields(["Rule"])?;
    let rules = rules.check_count(MAX_RULE_COUNT)?.iter().map(parse_rule);
    let rules: Vec<_> = rules.collect::<Result<_>>()?;
    check_rule_ids(rules.iter().map(|rule| &rule.id))?;
    Ok(rules)
}

fn parse_rule(element: &Element) -> Result<LifecycleRule> {
    let [id, status, prefix, filter, expiration, noncurrent, incomplete] =
        element.split_fields([
            "ID",
            "Status",
            "Prefix",
            "Filter",
            "Expiration",
            "NoncurrentVersionExpiration",
            "AbortIncompleteMultipartUpload",
        ])?;
    let (prefix, filter) = (prefix.find_text()?, filter.find_element()?);
    if filter.is_some() && prefix.is_some() {
        return Err(ErrorCode::MalformedXML.with_message("A rule has both Filter and Prefix."));
    }
    let rule = LifecycleRule {
        id: parse_rule_id(id)?,
        is_enabled: status.get_choice([("Enabled", true), ("Disabled", false)])?,
        prefix: parse_filter_text(filter.map_or(Ok(prefix), parse_filter)?.unwrap_or_default())?,
        has_filter: prefix.is_none(),
        expiration: expiration.find_element()?.map(parse_expiration).transpose()?,
        noncurrent_days: find_days(noncurrent, "NoncurrentDays")?,
        incomplete_upload_days: find_days(incomplete, "DaysAfterInitiation")?,
    };
    if rule.expiration.is_none() && rule.noncurrent_days.or(rule.incomplete_upload_days).is_none() {
        let message = format!("The rule {:?} has no action.", rule.id);
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    Ok(rule)
}

/// Returns the prefix, which may be the only operand of an `And`.
fn parse_filter(filter: &Element) -> Result<Option<&str>> {
    let [prefix, conjunction] = filter.split_fields(["Prefix", "And"])?;
    match (prefix.find_text()?, conjunction.find_element()?) {
        (prefix, None) => Ok(prefix),
        (None, Some(operands)) => parse_filter(operands),
        (Some(_), Some(_)) => Err(conjunction.create_error("cannot be combined with Prefix")),
    }
}

fn parse_expiration(element: &Element) -> Result<Expiration> {
    let [days, date, marker] =
        element.split_fields(["Days", "Date", "ExpiredObjectDeleteMarker"])?;
    match (days.find_token()?, date.find_token()?, marker.find_flag()?) {
        (Some(text), None, None | Some(false)) => parse_days(days.name, text).map(Expiration::Days),
        (None, Some(text), None | Some(false)) => {
            let date = parse_deadline(text).filter(|date| date.0 % DAY_MS == 0);
            let message = || format!("Date is {text:?}, but must be a midnight in UTC.");
            date.map(Expiration::Date)
                .ok_or_else(|| ErrorCode::InvalidArgument.with_message(message()))
        }
        (None, None, Some(is_enabled)) => Ok(Expiration::ExpiredObjectDeleteMarker(is_enabled)),
        _ => Err(ErrorCode::MalformedXML
            .with_message("Expiration must have one of Days, Date and ExpiredObjectDeleteMarker.")),
    }
}

/// Parses an optional `action` whose only child is called `name`.
fn find_days(action: Field, name: &'static str) -> Result<Option<u32>> {
    let Some(action) = action.find_element()? else { return Ok(None) };
    let [days] = action.split_fields([name])?;
    parse_days(name, days.get_text()?).map(Some)
}

fn parse_days(name: &str, text: &str) -> Result<u32> {
    let message = || format!("{name} is {text:?}, but must be a positive integer.");
    let days = text.trim().parse().ok().filter(|&days| days > 0);
    days.ok_or_else(|| ErrorCode::InvalidArgument.with_message(message()))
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
            (format!("<Filter>tmp/</Filter>{expiration}"), MalformedXML),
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
