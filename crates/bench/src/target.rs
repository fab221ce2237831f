//! The store under test, and how the clients talk to it.

use std::env;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, ClientOptions, Credentials, Endpoint, PayloadMode};
use barrow_config::Config;
use barrow_placement::ClusterMap;
use clap::Args;

use crate::workload::{build_count_parser, parse_skew};
use crate::zipf::Zipf;

/// One process stands in for hundreds of machines. With automatic sizing, its waiting sockets would
/// exhaust the kernel's TCP memory.
pub(crate) const SEND_BUFFER_SIZE: usize = 256 << 10;
/// Mean number of entries per endpoint in a skewed rotation.
const ROTATION_RESOLUTION: usize = 16;

#[derive(Args, Debug)]
#[command(next_help_heading = "Target")]
pub(crate) struct TargetArguments {
    /// Barrow cluster file that supplies the endpoints, the admin key, the region and the CA. Without
    /// --endpoints, the default is $BARROW_CONFIG
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Comma-separated S3 URLs, which requests use in turn
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    endpoints: Vec<Endpoint>,
    /// Key of the cluster file with which to upload. The admin key still reads and deletes
    #[arg(long, value_name = "ID")]
    upload_key: Option<String>,
    /// Access key, without --config
    #[arg(long, value_name = "KEY", env = "AWS_ACCESS_KEY_ID", hide_env_values = true)]
    access_key: Option<String>,
    /// Secret key, without --config
    #[arg(long, value_name = "KEY", env = "AWS_SECRET_ACCESS_KEY", hide_env_values = true)]
    secret_key: Option<String>,
    /// Region, without --config
    #[arg(long, default_value = "us-east-1")]
    region: String,
    /// PEM file of the authority to trust for HTTPS
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// unsigned, signed, unsigned-trailer, signed-chunks or signed-trailer
    #[arg(long, value_name = "MODE", default_value = "unsigned")]
    payload: PayloadMode,
    /// Attempts per request. A part that exhausts them fails its master
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = build_count_parser(1))]
    max_attempts: usize,
    /// An attempt fails when no byte moves for this long
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Zipf exponent of the endpoints' shares of the requests; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.0, value_parser = parse_skew)]
    endpoint_skew: f64,
}

pub(crate) struct Target {
    pub client: Client,
    /// Uploads the masters. Its key may lack all other rights.
    pub upload_client: Client,
    /// The placement of keys, if the store is a Barrow cluster whose configuration is known.
    pub map: Option<Arc<ClusterMap>>,
}

impl Target {
    pub fn new(client: Client, map: Option<Arc<ClusterMap>>) -> Self {
        Self { upload_client: client.clone(), client, map }
    }
}

impl TargetArguments {
    pub fn build_target(self) -> Result<Target> {
        // Explicit endpoints may be another store's, which must not get requests with the admin key.
        let default_path = env::var_os("BARROW_CONFIG").filter(|_| self.endpoints.is_empty());
        let path = self.config.clone().or(default_path.map(PathBuf::from));
        let config = path.as_deref().map(Config::load_file).transpose()?;
        if config.is_none() {
            ensure!(!self.endpoints.is_empty(), "give --config, BARROW_CONFIG or --endpoints");
            ensure!(self.upload_key.is_none(), "--upload-key requires --config");
        }
        let mut options = match &config {
            Some(config) => ClientOptions::from_config(config)?,
            None => ClientOptions::new(Vec::new(), self.get_credentials()?),
        };
        if !self.endpoints.is_empty() {
            options.endpoints = self.endpoints;
        }
        let client = Client::new(ClientOptions {
            endpoints: build_rotation(&options.endpoints, self.endpoint_skew),
            ca_certificate: self.ca_certificate.or(options.ca_certificate),
            payload_mode: self.payload,
            max_attempts: self.max_attempts as u32,
            timeout: self.timeout,
            send_buffer_size: Some(SEND_BUFFER_SIZE),
            ..options
        })?;
        let mut target = Target::new(client, config.as_ref().map(|config| config.map.clone()));
        if let Some((config, id)) = config.zip(self.upload_key) {
            let key = config.load_access_keys()?.into_iter().find(|key| key.id == id);
            let key =
                key.with_context(|| format!("--upload-key {id:?} is not in {:?}", config.path))?;
            let credentials = ClientOptions::from_config_with_key(&config, key)?.credentials;
            target.upload_client = target.client.with_options(|it| it.credentials = credentials)?;
        }
        Ok(target)
    }

    fn get_credentials(&self) -> Result<Credentials> {
        let (access_key, secret_key) = (self.access_key.clone(), self.secret_key.clone());
        Ok(Credentials {
            access_key: access_key.context("give --config, --access-key or AWS_ACCESS_KEY_ID")?,
            secret_key: secret_key
                .context("give --config, --secret-key or AWS_SECRET_ACCESS_KEY")?,
            region: self.region.clone(),
        })
    }
}

/// Repeats each endpoint in proportion to its Zipf weight. The order is random, so that machines
/// that start together do not move through the endpoints in step.
pub(crate) fn build_rotation(endpoints: &[Endpoint], skew: f64) -> Vec<Endpoint> {
    let zipf = Zipf::new(endpoints.len(), skew);
    let length = endpoints.len() * if skew == 0.0 { 1 } else { ROTATION_RESOLUTION };
    let mut rotation: Vec<Endpoint> = (0..length)
        .map(|index| endpoints[zipf.select_index((index as f64 + 0.5) / length as f64)].clone())
        .collect();
    fastrand::shuffle(&mut rotation);
    rotation
}
