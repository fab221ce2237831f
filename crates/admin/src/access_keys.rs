//! The calls that create and list access keys.

use std::time::Duration;

use barrow_config::{
    BucketRights, CREATED_SECRET_PREFIX, Secret, describe_bucket_rights, redact_secrets,
    validate_created_key,
};
use barrow_gateway::{Gateway, KeyCreationError, KeyRequest};
use barrow_protocol::records::{AccessKeyRecord, ExpiryState, KeyDefinition};
use barrow_s3::{ErrorCode, Result};
use barrow_types::Timestamp;
use http::Method;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::AdminApi;
use crate::calls::AdminCall;

/// Keeps the key's line in the audit log short enough for the systemd journal.
const MAX_RIGHTS_LENGTH: usize = 4096;
/// Gives 178 bits. With its prefix, a secret is as long as one of AWS.
const RANDOM_CHARACTER_COUNT: usize = 30;
const MIN_LIFETIME: Duration = Duration::from_secs(1);
const MAX_LIFETIME: Duration = Duration::from_hours(100 * 366 * 24);

/// The node generates the secret, because the audit log has the arguments of every call.
#[derive(Serialize, Deserialize)]
pub struct CreateKey {
    pub key_id: String,
    pub buckets: BucketRights,
    #[serde(with = "humantime_serde")]
    pub lifetime: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
pub struct NewKey {
    pub id: String,
    pub secret: String,
    pub rights: Vec<String>,
    pub expires: Option<String>,
}

impl AdminCall for CreateKey {
    const NAME: &str = "create-key";
    type Reply = NewKey;
}

/// Lists the created keys, and those in the configuration of the node that receives the call.
#[derive(Serialize, Deserialize)]
pub struct ListKeys;

/// The field names are the JSON interface. Times are in RFC 3339.
#[derive(Serialize, Deserialize)]
pub struct KeyDescription {
    pub id: String,
    pub state: KeyState,
    pub rights: Vec<String>,
    pub expires: Option<String>,
    /// `None` for a key of the configuration, like `created_by`.
    pub created: Option<String>,
    pub created_by: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum KeyState {
    Active,
    Expired,
    Revoked,
    /// The clocks cannot tell whether it has expired.
    Uncertain,
    /// The cluster secret was replaced without a rotation.
    Undecryptable,
    /// The configuration has another key with this id.
    Overridden,
}

impl AdminCall for ListKeys {
    const NAME: &str = "list-keys";
    const METHOD: Method = Method::GET;
    type Reply = Vec<KeyDescription>;
}

/// Succeeds once the newest cluster secret of the node that receives it decrypts every created key.
#[derive(Serialize, Deserialize)]
pub struct EncryptKeys;

impl AdminCall for EncryptKeys {
    const NAME: &str = "encrypt-keys";
    const TIMEOUT: Duration = Duration::from_hours(1);
    const IS_REPEATABLE: bool = true;
    type Reply = ();
}

impl CreateKey {
    fn validate_arguments(&self) -> Result<(), String> {
        validate_created_key(&self.key_id, &self.buckets)?;
        let length: usize = describe_bucket_rights(&self.buckets).map(|text| text.len()).sum();
        if length > MAX_RIGHTS_LENGTH {
            return Err(format!("the rights have {length} bytes, above {MAX_RIGHTS_LENGTH}"));
        }
        if self.lifetime.is_some_and(|lifetime| !(MIN_LIFETIME..=MAX_LIFETIME).contains(&lifetime))
        {
            return Err("--expires must be between 1 second and 100 years".to_owned());
        }
        Ok(())
    }
}

impl AdminApi {
    /// Fails if an operator has given a secret as `key_id`, which every node would store and show.
    pub(crate) fn refuse_secret(&self, key_id: &str) -> Result<()> {
        if redact_secrets(key_id, &self.access_keys.borrow()) != key_id {
            let message =
                "This is a key's secret, not its id. `barrow admin list-keys` has the ids.";
            return Err(ErrorCode::InvalidArgument.with_message(message));
        }
        Ok(())
    }

    pub(crate) async fn create_key(&self, call: CreateKey, signer_id: &str) -> Result<NewKey> {
        self.refuse_secret(&call.key_id)?;
        call.validate_arguments()
            .map_err(|reason| ErrorCode::InvalidArgument.with_message(reason))?;
        let CreateKey { key_id: id, buckets, lifetime } = call;
        if self.node.administration.is_key_configured(&id).await {
            return Err(
                ErrorCode::InvalidArgument.with_message("a key in cluster.toml has this id")
            );
        }
        let random_text = Alphanumeric.sample_string(&mut rand::rng(), RANDOM_CHARACTER_COUNT);
        let secret = Secret::new(format!("{CREATED_SECRET_PREFIX}{random_text}"));
        let request =
            KeyRequest { id, secret: secret.clone(), buckets, lifetime, creator: signer_id.into() };
        let definition = self.node.gateway.create_key(request).await.map_err(|error| {
            let code = match error {
                KeyCreationError::TakenId => ErrorCode::InvalidArgument,
                _ => ErrorCode::ServiceUnavailable,
            };
            code.with_message(error.to_string())
        })?;
        let KeyDescription { id, rights, expires, .. } =
            describe_key(&definition, KeyState::Active);
        tracing::info!(
            target: "audit",
            operation = "CreateAccessKey",
            outcome = "succeeded",
            key_id = id,
            rights = rights.join(" "),
            expires,
            access_key = signer_id,
        );
        Ok(NewKey { id, secret: secret.expose_value().to_owned(), rights, expires })
    }

    pub(crate) async fn list_keys(&self) -> Result<Vec<KeyDescription>> {
        let gateway = &self.node.gateway;
        let records = gateway.list_created_keys().await?;
        gateway.cluster.read_any_set(|set| async move { set.read_counted_time().await }).await?;
        let configured_keys = self.access_keys.borrow().clone();
        let mut keys = Vec::from_iter(configured_keys.iter().map(|key| KeyDescription {
            id: key.id.clone(),
            state: KeyState::Active,
            rights: key.describe_rights(),
            expires: None,
            created: None,
            created_by: None,
        }));
        for record in &records {
            let Some(definition) = &record.definition else { continue };
            let state = match configured_keys.iter().any(|key| key.id == definition.id) {
                true => KeyState::Overridden,
                false => evaluate_state(gateway, record, definition),
            };
            keys.push(describe_key(definition, state));
        }
        let revoked_ids = gateway.get_known_revocations().key_ids;
        for key in keys.iter_mut().filter(|key| revoked_ids.contains(&key.id)) {
            key.state = KeyState::Revoked;
        }
        keys.sort_by(|left, right| left.id.cmp(&right.id));
        Ok(keys)
    }
}

fn evaluate_state(
    gateway: &Gateway,
    record: &AccessKeyRecord,
    definition: &KeyDefinition,
) -> KeyState {
    match gateway.evaluate_expiry(definition) {
        ExpiryState::Expired => KeyState::Expired,
        _ if gateway.created_keys.decrypt_record(record).is_none() => KeyState::Undecryptable,
        ExpiryState::Unknown => KeyState::Uncertain,
        ExpiryState::Valid => KeyState::Active,
    }
}

fn describe_key(definition: &KeyDefinition, state: KeyState) -> KeyDescription {
    let format_time =
        |time: Timestamp| humantime::format_rfc3339_seconds(time.to_system_time()).to_string();
    KeyDescription {
        id: definition.id.clone(),
        state,
        rights: describe_bucket_rights(&definition.buckets).collect(),
        expires: definition.get_expiry_time().map(format_time),
        created: Some(format_time(definition.created.wall)),
        created_by: Some(definition.creator.clone()),
    }
}

#[cfg(test)]
mod tests {
    use barrow_protocol::records::ClockTimes;

    use super::*;

    #[test]
    fn key_that_expires_after_the_year_9999_can_be_described() {
        let time = Timestamp(252_000_000_000_000);
        let definition = KeyDefinition {
            id: "vendor".into(),
            nonce: 0,
            buckets: BucketRights::default(),
            creator: "admin".into(),
            created: ClockTimes { wall: time, counted: time },
            lifetime: Some(MAX_LIFETIME),
        };
        let expiry = describe_key(&definition, KeyState::Active).expires;
        assert_eq!(expiry.as_deref(), Some("9999-12-31T23:59:59Z"));
    }
}
