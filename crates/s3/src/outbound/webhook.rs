//! Posts events in the JSON format of Amazon S3.

use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use barrow_client::{Client, Credentials, Error, Method};
use barrow_config::{Secret, WebhookConfig};
use barrow_delivery::{TargetError, TargetResult, Webhook};
use barrow_protocol::records::Event;
use barrow_signature::encode_path;
use barrow_types::{ObjectKey, Timestamp};
use hmac::{Hmac, KeyInit, Mac};
use http::Uri;
use serde_json::{Value, json};
use sha2::Sha256;
use tokio::time::timeout;

use super::{convert_status, create_client};
use crate::protocol::time::format_precise_date;
use crate::protocol::xml::ACCOUNT_NAME;

const SIGNATURE_HEADER: &str = "x-barrow-signature";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The body of a response is read only so that the connection can be used again.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(100);

pub struct HttpWebhook {
    client: Client,
    /// It may contain a token, so no error shows it.
    path_and_query: String,
    secret: Option<Secret>,
    region: String,
}

impl HttpWebhook {
    pub fn new(
        config: &WebhookConfig,
        secret: Option<Secret>,
        region: &str,
    ) -> Result<Self, Error> {
        let split_url = |uri: Uri| {
            let authority = uri.authority().filter(|it| !it.as_str().contains('@'))?;
            let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
            Some((format!("{}://{authority}", uri.scheme_str()?), format!("{}{query}", uri.path())))
        };
        let (endpoint, path_and_query) =
            (config.url.parse().ok().and_then(split_url)).ok_or_else(|| {
                Error::InvalidOption("url is not http[s]://HOST[:PORT][/PATH]".into())
            })?;
        let [access_key, secret_key, region] = ["", "", region].map(str::to_owned);
        let unused = Credentials { access_key, secret_key, region: region.clone() };
        let client =
            create_client(&endpoint, unused, config.ca_certificate.clone(), RESPONSE_TIMEOUT)?;
        Ok(Self { client, path_and_query, secret, region })
    }

    async fn post_document(&self, document: Value) -> TargetResult<()> {
        let body = document.to_string();
        let mut message = http::Request::builder()
            .method(Method::POST)
            .uri(&self.path_and_query)
            .header("content-type", "application/json")
            .header("user-agent", concat!("barrow/", env!("CARGO_PKG_VERSION")));
        if let Some(secret) = &self.secret {
            let mac = Hmac::<Sha256>::new_from_slice(secret.expose_value().as_bytes())
                .expect("HMAC accepts a key of any length");
            let digest = mac.chain_update(&body).finalize().into_bytes();
            message = message.header(SIGNATURE_HEADER, format!("sha256={}", hex::encode(digest)));
        }
        let response = self.client.send_unsigned(message, body.into()).await;
        let mut response = response.map_err(|error| TargetError::Failed(error.to_string()))?;
        if !response.status.is_success() {
            let message = format!("the receiver answered {}", response.status);
            return Err(convert_status(response.status, message));
        }
        _ = timeout(DRAIN_TIMEOUT, async {
            while let Ok(Some(_)) = response.read_chunk().await {}
        })
        .await;
        Ok(())
    }
}

#[async_trait]
impl Webhook for HttpWebhook {
    async fn send_event(&self, key: &ObjectKey, event: &Event) -> TargetResult<()> {
        // Amazon S3 encodes a key like a form field, but keeps its slashes.
        let encoded_key = encode_path(&key.key).replace("%20", "+");
        let mut object =
            json!({"key": encoded_key, "sequencer": format!("{:016X}", event.sequencer)});
        if let Some((size, etag)) = event.object {
            (object["size"], object["eTag"]) = (size.into(), etag.to_string().into());
        }
        if let Some(id) = event.version {
            object["versionId"] = id.to_string().into();
        }
        let account = json!({"principalId": ACCOUNT_NAME});
        let record = json!({
            "eventVersion": "2.1",
            "eventSource": "aws:s3",
            "awsRegion": self.region,
            "eventTime": format_precise_date(event.time).to_string(),
            "eventName": event.kind.get_name(),
            "userIdentity": account,
            "requestParameters": {"sourceIPAddress": ""},
            "responseElements": {"x-amz-request-id": "", "x-amz-id-2": ""},
            "s3": {
                "s3SchemaVersion": "1.0",
                "configurationId": event.rule_id,
                "bucket": {
                    "name": key.bucket,
                    "ownerIdentity": account,
                    "arn": format!("arn:aws:s3:::{}", key.bucket),
                },
                "object": object,
            },
        });
        self.post_document(json!({"Records": [record]})).await
    }

    async fn send_test_event(&self, bucket: &str) -> TargetResult<()> {
        let time = format_precise_date(Timestamp::from_system_time(SystemTime::now())).to_string();
        // With the empty list, a receiver needs no special case for this message.
        let document = json!({
            "Service": "Amazon S3", "Event": "s3:TestEvent", "Time": time, "Bucket": bucket,
            "Records": [],
        });
        self.post_document(document).await
    }
}
