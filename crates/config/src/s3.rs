//! The `[s3]` section: the client-facing API.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use barrow_types::MAX_PART_SIZE;
use bytesize::ByteSize;
use ipnet::IpNet;
use serde::Deserialize;

use crate::error::{InvalidValue, check_identifier, check_range};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3Config {
    /// The region that GetBucketLocation reports.
    pub region: String,
    /// Host names under which `BUCKET.DOMAIN` addresses a bucket.
    pub domains: Vec<String>,
    /// The smallest size of any part of an upload except its last.
    pub min_part_size: ByteSize,
    /// Client connections of one node. A further one replaces the longest idle one.
    pub max_connections: usize,
    /// The longest time for which a client may neither send nor receive.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// The bytes per second that a body must sustain to keep its permit while others wait.
    pub min_body_rate: ByteSize,
    /// How far a body may fall behind `min_body_rate`.
    #[serde(with = "humantime_serde")]
    pub max_body_lag: Duration,
    /// `SO_RCVBUF` of client connections, which bounds the kernel memory of a waiting request.
    pub receive_buffer_size: ByteSize,
    /// Load balancers that must name their client in a header of the PROXY protocol.
    pub trusted_proxies: Vec<Network>,
    /// Where the audit log goes instead of standard error, relative to the configuration file.
    pub audit_file: Option<PathBuf>,
    /// Whether the audit log also has successful reads of metadata, such as HEAD and listings. Off
    /// because sync tools send them for every key; turn it on to learn who saw a name
    /// (journal/audit-log.md).
    pub audit_reads: bool,
}

/// An IP address, or a range in CIDR notation.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Network(IpNet);

impl Network {
    pub fn contains_address(&self, address: IpAddr) -> bool {
        self.0.contains(&address)
    }
}

impl TryFrom<String> for Network {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self).map_err(|_| format!("{text:?} is not an IP address or a CIDR range"))
    }
}

impl Default for S3Config {
    fn default() -> Self {
        Self {
            region: "us-east-1".to_owned(),
            domains: vec!["localhost".to_owned()],
            min_part_size: ByteSize::mib(5),
            max_connections: 8192,
            idle_timeout: Duration::from_secs(120),
            // After three refusals of a part, s3cmd throttles itself to about twice this rate.
            min_body_rate: ByteSize::kib(128),
            max_body_lag: Duration::from_secs(5),
            receive_buffer_size: ByteSize::kib(256),
            trusted_proxies: Vec::new(),
            audit_file: None,
            audit_reads: false,
        }
    }
}

impl S3Config {
    pub fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains_address(address))
    }

    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        check_identifier("s3.region", &self.region)?;
        self.domains.iter().try_for_each(|domain| check_identifier("s3.domains", domain))?;
        check_range("s3.min_part_size", self.min_part_size, ByteSize(0)..=ByteSize(MAX_PART_SIZE))?;
        check_range("s3.max_connections", self.max_connections, 1..=1_000_000)?;
        let timeout_range = Duration::from_millis(100)..=Duration::from_hours(24);
        check_range("s3.idle_timeout", self.idle_timeout, timeout_range.clone())?;
        check_range("s3.max_body_lag", self.max_body_lag, timeout_range)?;
        check_range("s3.min_body_rate", self.min_body_rate, ByteSize(1)..=ByteSize::gib(1))?;
        let buffer_range = ByteSize::kib(64)..=ByteSize::mib(64);
        check_range("s3.receive_buffer_size", self.receive_buffer_size, buffer_range)
    }
}
