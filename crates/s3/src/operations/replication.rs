//! The replication rules of a bucket. A rule with anything that would be ignored is refused.

use std::collections::BTreeMap;

use barrow_protocol::StoreError;
use barrow_protocol::records::{DeliveryRules, Destination, ReplicationRule, VersioningStatus};
use futures::future::try_join_all;
use http::StatusCode;

use super::rules::{
    MAX_RULE_COUNT, authorize_export, check_rule_ids, check_target, parse_filter_text,
    parse_rule_id, store_delivery_rules,
};
use super::settings::create_absence_error;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::{Element, Field, get_choice_name, parse_document};
use crate::protocol::tags::{MAX_OBJECT_TAG_COUNT, add_tag_elements, parse_tags};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, respond_with_status, respond_with_xml};

const ARN_PREFIX: &str = "arn:barrow:replication::";
const STATUSES: [(&str, bool); 2] = [("Enabled", true), ("Disabled", false)];
const MAX_ROLE_LENGTH: usize = 2048;

pub async fn get_replication(request: &Request) -> Result<Response> {
    let rules =
        request.get_bucket_settings().await?.delivery.filter(|it| !it.replication.is_empty());
    let rules = rules
        .ok_or_else(|| create_absence_error(ErrorCode::ReplicationConfigurationNotFoundError))?;
    let mut xml = XmlWriter::new("ReplicationConfiguration");
    xml.add_element("Role", &rules.replication_role);
    for rule in &rules.replication {
        xml.add_parent("Rule", |xml| add_rule_elements(xml, rule));
    }
    Ok(respond_with_xml(xml))
}

pub async fn put_replication(request: &Request, payload: Payload) -> Result<Response> {
    let document = payload.read_document(request).await?;
    let (role, rules) = parse_configuration(&document)?;
    let bucket = authorize_export(request).await?;
    if bucket.settings.versioning.status != VersioningStatus::Enabled {
        return Err(StoreError::ObjectLockNeedsVersioning.into());
    }
    // A rule can be disabled while its remote is down.
    let enabled = rules.iter().filter(|rule| rule.is_enabled);
    let prefixes = BTreeMap::from_iter(enabled.map(|rule| (&rule.destination, &rule.prefix)));
    let checks = prefixes.into_iter().map(|(destination, prefix)| {
        let check = request.service.delivery.check_destination(&bucket, destination, prefix);
        check_target(format!("The destination {destination}"), check)
    });
    try_join_all(checks).await?;
    replace_rules(request, &document, &role, &rules).await?;
    Ok(Response::default())
}

pub async fn delete_replication(request: &Request) -> Result<Response> {
    replace_rules(request, &[], "", &[]).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

async fn replace_rules(
    request: &Request,
    document: &[u8],
    role: &str,
    rules: &[ReplicationRule],
) -> Result<()> {
    let gateway = request.get_gateway();
    let now = gateway.has_stamps().then(|| gateway.environment.get_timestamp());
    let replace = |stored: &mut DeliveryRules| {
        stored.replication_role = role.to_owned();
        stored.set_replication_rules(rules, now);
    };
    store_delivery_rules(request, document, replace).await
}

/// Returns the role and the rules.
fn parse_configuration(document: &[u8]) -> Result<(String, Vec<ReplicationRule>)> {
    let root = parse_document(document)?;
    let [role, rules] = root.split_fields(["Role", "Rule"])?;
    let rules: Vec<_> =
        rules.check_count(MAX_RULE_COUNT)?.iter().map(parse_rule).collect::<Result<_>>()?;
    check_rule_ids(rules.iter().map(|rule| &rule.id))?;
    match role.find_text()?.unwrap_or_default() {
        text if text.len() <= MAX_ROLE_LENGTH => Ok((text.to_owned(), rules)),
        _ => Err(role.create_error(format!("exceeds {MAX_ROLE_LENGTH} bytes"))),
    }
}

fn parse_rule(element: &Element) -> Result<ReplicationRule> {
    let [id, status, priority, prefix, filter, destination, markers, existing, deletions] = element
        .split_fields([
            "ID",
            "Status",
            "Priority",
            "Prefix",
            "Filter",
            "Destination",
            "DeleteMarkerReplication",
            "ExistingObjectReplication",
            "DeleteReplication",
        ])?;
    if find_status(deletions)? == Some(true) {
        return Err(S3Error::from_unsupported("Replicating the deletion of versions"));
    }
    let (prefix, filter) = (prefix.find_text()?, filter.find_element()?);
    let mut rule = ReplicationRule {
        id: parse_rule_id(id)?,
        is_enabled: status.get_choice(STATUSES)?,
        priority: priority.find_number()?,
        prefix: parse_filter_text(prefix.unwrap_or_default())?,
        tags: BTreeMap::new(),
        has_filter: prefix.is_none(),
        destination: parse_destination(destination.get_element()?)?,
        copies_delete_markers: find_status(markers)?.unwrap_or(false),
        copies_existing_objects: find_status(existing)?.unwrap_or(false),
    };
    match filter {
        Some(_) if prefix.is_some() => {
            return Err(ErrorCode::MalformedXML.with_message("A rule has both Filter and Prefix."));
        }
        Some(filter) => parse_filter(filter, &mut rule)?,
        None => {}
    }
    if rule.copies_delete_markers && !rule.tags.is_empty() {
        let message = "A delete marker has no tags, so a rule with a Tag cannot replicate it.";
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    Ok(rule)
}

/// Parses an optional element whose only child is `Status`.
fn find_status(field: Field) -> Result<Option<bool>> {
    let Some(element) = field.find_element()? else { return Ok(None) };
    let [status] = element.split_fields(["Status"])?;
    status.get_choice(STATUSES).map(Some)
}

fn parse_filter(filter: &Element, rule: &mut ReplicationRule) -> Result<()> {
    let [prefix, tags, conjunction] = filter.split_fields(["Prefix", "Tag", "And"])?;
    match conjunction.find_element()? {
        Some(operands) if filter.children.len() == 1 => return parse_filter(operands, rule),
        Some(_) => return Err(conjunction.create_error("cannot be combined with Prefix or Tag")),
        None => {}
    }
    rule.prefix = parse_filter_text(prefix.find_text()?.unwrap_or_default())?;
    rule.tags = parse_tags(tags, MAX_OBJECT_TAG_COUNT)?;
    Ok(())
}

fn parse_destination(element: &Element) -> Result<Destination> {
    let [bucket, storage_class] = element.split_fields(["Bucket", "StorageClass"])?;
    if let Some(class) = storage_class.find_token()?.filter(|&class| class != "STANDARD") {
        return Err(S3Error::from_unsupported(format!("The StorageClass {class:?}")));
    }
    let arn = bucket.get_text()?.trim();
    let names = arn.strip_prefix(ARN_PREFIX).and_then(|names| names.split_once(':'));
    let names = names.filter(|(remote, bucket)| {
        (1..256).contains(&remote.len()) && (1..256).contains(&bucket.len())
    });
    let (remote, bucket) = names.ok_or_else(|| {
        ErrorCode::InvalidArgument
            .with_message(format!("Bucket is {arn:?}, but must be {ARN_PREFIX}NAME:BUCKET."))
    })?;
    Ok(Destination { remote: remote.into(), bucket: bucket.into() })
}

fn add_rule_elements(xml: &mut XmlWriter, rule: &ReplicationRule) {
    let add_status =
        |xml: &mut XmlWriter, value| xml.add_element("Status", get_choice_name(STATUSES, value));
    let add_conditions = |xml: &mut XmlWriter| {
        xml.add_optional("Prefix", (!rule.prefix.is_empty()).then_some(&rule.prefix));
        add_tag_elements(xml, &rule.tags);
    };
    xml.add_element("ID", &rule.id);
    xml.add_optional("Priority", rule.priority);
    match usize::from(!rule.prefix.is_empty()) + rule.tags.len() {
        _ if !rule.has_filter => xml.add_element("Prefix", &rule.prefix),
        0 | 1 => xml.add_parent("Filter", add_conditions),
        _ => xml.add_parent("Filter", |xml| xml.add_parent("And", add_conditions)),
    }
    add_status(xml, rule.is_enabled);
    xml.add_parent("Destination", |xml| {
        xml.add_element("Bucket", format!("{ARN_PREFIX}{}", rule.destination))
    });
    xml.add_parent("DeleteMarkerReplication", |xml| add_status(xml, rule.copies_delete_markers));
    if rule.copies_existing_objects {
        xml.add_parent("ExistingObjectReplication", |xml| add_status(xml, true));
    }
}
