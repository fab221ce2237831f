//! What the lifecycle, notification and replication rules of a bucket share.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_config::Right;
use barrow_delivery::DeliveryError;
use barrow_protocol::records::{BucketInfo, DeliveryRules};
use tokio::time::timeout;

use super::settings::change_settings;
use crate::error::{ErrorCode, Result};
use crate::protocol::document::Field;
use crate::protocol::target::check_key_length;
use crate::request::Request;

/// Every write reads its bucket's settings, so they must stay small.
pub const MAX_RULE_COUNT: usize = 100;
const MAX_ID_LENGTH: usize = 255;
/// The client must get the cause before its own timeout.
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the bucket, if the request may give it rules that export its contents. The `configure`
/// right alone is not enough for that.
pub async fn authorize_export(request: &Request) -> Result<BucketInfo> {
    request.require_right(&request.target, Right::Read)?;
    request.get_bucket().await
}

/// Runs `check`, and names its target as `subject` in the error.
pub async fn check_target(
    subject: String,
    check: impl Future<Output = Result<(), DeliveryError>>,
) -> Result<()> {
    let cause = match timeout(CHECK_TIMEOUT, Box::pin(check)).await {
        Ok(Ok(())) => return Ok(()),
        Ok(Err(DeliveryError::Store(error))) => return Err(error.into()),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("it did not answer within {CHECK_TIMEOUT:?}"),
    };
    Err(ErrorCode::InvalidArgument.with_message(format!("{subject} cannot be used: {cause}")))
}

pub async fn store_delivery_rules(
    request: &Request,
    document: &[u8],
    change: impl Fn(&mut DeliveryRules) + Send + Sync,
) -> Result<()> {
    change_settings(request, document, |settings| settings.change_delivery_rules(&change)).await
}

/// A rule without an id gets a random one.
pub fn parse_rule_id(field: Field) -> Result<String> {
    let id = field.find_text()?.filter(|id| !id.is_empty());
    Ok(id.map_or_else(|| format!("{:016x}", rand::random::<u64>()), str::to_owned))
}

pub fn check_rule_ids<'a>(ids: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match ids.into_iter().find(|&id| id.len() > MAX_ID_LENGTH || !seen.insert(id)) {
        Some(id) => Err(ErrorCode::InvalidArgument.with_message(format!(
            "The rule ID {id:?} must be unique and have at most {MAX_ID_LENGTH} bytes."
        ))),
        None => Ok(()),
    }
}

/// `text` is a prefix or suffix of keys.
pub fn parse_filter_text(text: &str) -> Result<String> {
    if !text.is_empty() {
        check_key_length(text)?;
    }
    Ok(text.to_owned())
}
