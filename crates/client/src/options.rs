//! The settings of a client.

use std::path::PathBuf;
use std::time::Duration;

use barrow_config::{AccessKey, Config, Network};
use barrow_tls::KeyExchange;

use crate::{Credentials, Endpoint, PayloadMode, Result};

/// Settings of a [`Client`](crate::Client). Attempts, backoff and timeouts default to those of boto3.
#[derive(Clone)]
pub struct ClientOptions {
    /// Attempts go to these in turn. An endpoint that is listed twice gets twice the share.
    pub endpoints: Vec<Endpoint>,
    pub credentials: Credentials,
    /// PEM file of the authorities to trust for HTTPS, in place of the system's.
    pub ca_certificate: Option<PathBuf>,
    pub key_exchange: KeyExchange,
    /// A response that is read into memory fails beyond this many bytes.
    pub max_response_size: usize,
    /// How PutObject and UploadPart send their bodies.
    pub payload_mode: PayloadMode,
    pub max_attempts: u32,
    /// Upper bound of the random delay before the first retry. It doubles with each retry.
    pub initial_backoff: Duration,
    /// An attempt fails when no byte moves for this long.
    pub timeout: Duration,
    /// How long a body waits for `100 Continue`.
    pub continue_timeout: Duration,
    /// `SO_SNDBUF` of each socket; `None` leaves it to the kernel.
    pub send_buffer_size: Option<usize>,
    /// The local addresses from which the server requires a header of the PROXY protocol.
    pub trusted_proxies: Vec<Network>,
}

impl ClientOptions {
    pub fn new(endpoints: Vec<Endpoint>, credentials: Credentials) -> Self {
        Self {
            endpoints,
            credentials,
            ca_certificate: None,
            key_exchange: KeyExchange::Fast,
            max_response_size: usize::MAX,
            payload_mode: PayloadMode::Unsigned,
            max_attempts: 3,
            initial_backoff: Duration::from_secs(1),
            timeout: Duration::from_secs(60),
            continue_timeout: Duration::from_secs(1),
            send_buffer_size: None,
            trusted_proxies: Vec::new(),
        }
    }

    /// Uses the admin key of `config` and the endpoints of all its nodes, in their order.
    pub fn from_config(config: &Config) -> Result<Self> {
        Self::from_config_with_key(config, config.load_admin_key().map_err(Box::new)?)
    }

    pub fn from_config_with_key(config: &Config, key: AccessKey) -> Result<Self> {
        let credentials = Credentials {
            secret_key: key.secret.expose_value().to_owned(),
            access_key: key.id,
            region: config.s3.region.clone(),
        };
        let endpoints = config.list_present_nodes().map(|node| config.get_endpoint(node).parse());
        Ok(Self {
            ca_certificate: config.get_s3_tls().map(|tls| tls.ca_certificate.clone()),
            trusted_proxies: config.s3.trusted_proxies.clone(),
            ..Self::new(endpoints.collect::<Result<_>>()?, credentials)
        })
    }
}
