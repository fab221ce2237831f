//! The notification rules of a bucket. A rule with anything that would be ignored is refused.

use std::collections::BTreeSet;

use barrow_protocol::records::{EventKind, NotificationRule};
use futures::future::try_join_all;

use super::rules::{
    MAX_RULE_COUNT, authorize_export, check_rule_ids, check_target, parse_filter_text,
    parse_rule_id, store_delivery_rules,
};
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::{Element, parse_document};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, respond_with_xml};

const MAX_PATTERN_COUNT: usize = 32;

pub async fn get_notification(request: &Request) -> Result<Response> {
    let mut xml = XmlWriter::new("NotificationConfiguration");
    for rule in request.get_bucket_settings().await?.list_notification_rules() {
        xml.add_parent("QueueConfiguration", |xml| add_rule_elements(xml, rule));
    }
    Ok(respond_with_xml(xml))
}

/// An empty configuration removes the rules.
pub async fn put_notification(request: &Request, payload: Payload) -> Result<Response> {
    let document = payload.read_document(request).await?;
    let rules = parse_rules(&document)?;
    if !rules.is_empty() {
        let bucket = authorize_export(request).await?;
        let sends_test_event = !request.parse_flag("x-amz-skip-destination-validation")?;
        let names = BTreeSet::from_iter(rules.iter().map(|rule| &rule.webhook));
        let checks = names.into_iter().map(|name| {
            let check =
                request.service.delivery.check_webhook(name, &bucket.name, sends_test_event);
            check_target(format!("The webhook {name}"), check)
        });
        try_join_all(checks).await?;
    }
    store_delivery_rules(request, &document, |stored| stored.notifications.clone_from(&rules))
        .await?;
    Ok(Response::default())
}

fn parse_rules(document: &[u8]) -> Result<Vec<NotificationRule>> {
    let root = parse_document(document)?;
    let [rules] = root.split_fields(["QueueConfiguration"])?;
    if !root.children.is_empty() {
        rules.check_count(MAX_RULE_COUNT)?;
    }
    let rules: Vec<_> = rules.iter().map(parse_rule).collect::<Result<_>>()?;
    check_rule_ids(rules.iter().map(|rule| &rule.id))?;
    Ok(rules)
}

fn parse_rule(element: &Element) -> Result<NotificationRule> {
    let [id, queue, events, filter] = element.split_fields(["Id", "Queue", "Event", "Filter"])?;
    let arn = queue.get_text()?.trim();
    let webhook = arn.strip_prefix("arn:barrow:sqs::").and_then(|it| it.strip_suffix(":webhook"));
    let webhook = webhook.ok_or_else(|| {
        ErrorCode::InvalidArgument
            .with_message(format!("Queue is {arn:?}, but must be arn:barrow:sqs::NAME:webhook."))
    })?;
    let mut rule =
        NotificationRule { id: parse_rule_id(id)?, webhook: webhook.into(), ..Default::default() };
    for event in events.check_count(MAX_PATTERN_COUNT)?.iter() {
        let pattern = event.get_text()?.trim();
        if !EventKind::is_supported_pattern(pattern) {
            return Err(S3Error::from_unsupported(format!("The event {pattern:?}")));
        }
        rule.event_patterns.push(pattern.to_owned());
    }
    let Some(filter) = filter.find_element()? else { return Ok(rule) };
    let [key_filter] = filter.split_fields(["S3Key"])?;
    let Some(key_filter) = key_filter.find_element()? else { return Ok(rule) };
    let [conditions] = key_filter.split_fields(["FilterRule"])?;
    for condition in conditions.iter() {
        let [name, value] = condition.split_fields(["Name", "Value"])?;
        let name = name.get_text()?.trim();
        let field = match &*name.to_ascii_lowercase() {
            "prefix" if rule.prefix.is_none() => &mut rule.prefix,
            "suffix" if rule.suffix.is_none() => &mut rule.suffix,
            _ => {
                return Err(ErrorCode::InvalidArgument.with_message(format!(
                    "A FilterRule is called {name:?}, but there can only be one prefix and one suffix."
                )));
            }
        };
        *field = Some(parse_filter_text(value.get_text()?)?);
    }
    Ok(rule)
}

fn add_rule_elements(xml: &mut XmlWriter, rule: &NotificationRule) {
    xml.add_element("Id", &rule.id);
    xml.add_element("Queue", format!("arn:barrow:sqs::{}:webhook", rule.webhook));
    rule.event_patterns.iter().for_each(|pattern| xml.add_element("Event", pattern));
    let conditions = [("prefix", &rule.prefix), ("suffix", &rule.suffix)];
    let add_conditions = |xml: &mut XmlWriter| {
        for (name, value) in conditions.iter().filter(|(_, value)| value.is_some()) {
            xml.add_parent("FilterRule", |xml| {
                xml.add_element("Name", name);
                xml.add_optional("Value", value.as_ref());
            });
        }
    };
    if rule.prefix.is_some() || rule.suffix.is_some() {
        xml.add_parent("Filter", |xml| xml.add_parent("S3Key", add_conditions));
    }
}
