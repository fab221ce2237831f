//! The HTTP clients of webhooks and remotes. They write and read the formats that this crate serves.

mod remote;
mod webhook;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use barrow_client::{Client, ClientOptions, Credentials, KeyExchange, StatusCode};
use barrow_config::LoadedTargets;
use barrow_delivery::{RemoteTarget, TargetError, Targets, Transfers, WebhookTarget};

use self::remote::HttpRemote;
use self::webhook::HttpWebhook;

/// The largest valid response is a page of 1,000 versions, each with an encoded key of 3 KiB.
const MAX_RESPONSE_SIZE: usize = 8 << 20;

/// Reads the certificates of `loaded`, and connects to nothing. The error names the invalid section.
pub fn create_targets(loaded: &LoadedTargets, region: &str) -> Result<Targets, String> {
    let mut targets = Targets::default();
    for (name, (config, secret)) in &loaded.webhooks {
        let client = HttpWebhook::new(config, secret.clone(), region);
        let client = Box::new(client.map_err(|error| format!("webhooks.{name}: {error}"))?);
        let bucket_patterns = config.get_bucket_patterns().to_vec();
        targets.webhooks.insert(name.clone(), Arc::new(WebhookTarget { client, bucket_patterns }));
    }
    for (name, (config, secret)) in &loaded.remotes {
        let client = HttpRemote::new(config, secret);
        let client = Box::new(client.map_err(|error| format!("remotes.{name}: {error}"))?);
        let (buckets, transfers) =
            (config.buckets.clone(), Transfers::new(config.transfers_per_node));
        targets.remotes.insert(name.clone(), Arc::new(RemoteTarget { client, buckets, transfers }));
    }
    Ok(targets)
}

/// Returns the error for a response with `status`, which is not 2xx.
fn convert_status(status: StatusCode, message: String) -> TargetError {
    match status {
        StatusCode::TOO_MANY_REQUESTS => TargetError::Throttled(message),
        StatusCode::REQUEST_TIMEOUT => TargetError::Failed(message),
        _ if status.is_client_error() => TargetError::Refused(message),
        _ => TargetError::Failed(message),
    }
}

/// The queue of a key repeats what has failed, so the client makes one attempt.
fn create_client(
    endpoint: &str,
    credentials: Credentials,
    ca_certificate: Option<PathBuf>,
    timeout: Duration,
) -> barrow_client::Result<Client> {
    let options = ClientOptions::new(vec![endpoint.parse()?], credentials);
    Client::new(ClientOptions {
        ca_certificate,
        key_exchange: KeyExchange::Compatible,
        max_response_size: MAX_RESPONSE_SIZE,
        max_attempts: 1,
        timeout,
        ..options
    })
}
