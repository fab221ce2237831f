//! The command line.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgAction, Parser, ValueEnum, builder::BoolishValueParser};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Payload {
    Unsigned,
    Signed,
}

/// Uploads objects to an S3 service, reads them back and compares every byte.
///
/// Sizes accept KiB, MiB and GiB suffixes. Durations are in seconds.
#[derive(Parser)]
#[command(args_override_self = true)]
pub struct Options {
    /// Comma-separated list of [http[s]://]HOST:PORT
    #[arg(long, required = true, value_delimiter = ',')]
    pub endpoints: Vec<String>,
    /// Use TLS and trust this PEM file; certificates must be valid for the endpoints' IP addresses
    #[arg(long)]
    pub ca_certificate: Option<PathBuf>,
    #[arg(long)]
    pub access_key: String,
    #[arg(long)]
    pub secret_key: String,
    #[arg(long, default_value = "us-east-1")]
    pub region: String,
    /// Created if it does not exist
    #[arg(long, default_value = "masters")]
    pub bucket: String,
    #[arg(long, default_value = "4")]
    pub clients: NonZeroUsize,
    #[arg(long, visible_alias = "objects-per-client", default_value_t = 1)]
    pub masters_per_client: usize,
    #[arg(long, default_value = "8MiB", value_parser = parse_size)]
    pub part_size: u64,
    /// Parts per master: COUNT or MIN-MAX
    #[arg(long, default_value = "16", value_parser = parse_range)]
    pub parts: RangeInclusive<u64>,
    /// Concurrent parts per client
    #[arg(long, default_value = "16")]
    pub parts_in_flight: NonZeroUsize,
    /// Small-object mode: upload objects of this size with one PutObject each
    #[arg(long, value_parser = parse_size)]
    pub object_size: Option<u64>,
    /// Concurrent GET requests
    #[arg(long, default_value = "48")]
    pub readers: NonZeroUsize,
    /// Signed payloads are hashed before the ingest phase
    #[arg(long, value_enum, default_value = "unsigned")]
    pub payload: Payload,
    /// Send "Expect: 100-continue" with uploads
    #[arg(long, default_value = "on", value_name = "on|off", hide_possible_values = true)]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    pub expect_continue: bool,
    /// Send the body if no response to "Expect" arrives within this timeout
    #[arg(long, default_value = "1", value_parser = parse_duration)]
    pub continue_timeout: Duration,
    /// Attempts per request, including the first
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_attempts: u32,
    /// Timeout of each socket connect, read and write
    #[arg(long, default_value = "60", value_parser = parse_duration)]
    pub read_timeout: Duration,
    /// Cancel uploads this long after the start of the ingest phase
    #[arg(long, default_value = "60", value_parser = parse_duration)]
    pub deadline: Duration,
    /// Measure read throughput for at most this long; verification then continues untimed
    #[arg(long, default_value = "10", value_parser = parse_duration)]
    pub read_window: Duration,
    /// Cancel GET requests this long after the start of the read phase
    #[arg(long, default_value = "90", value_parser = parse_duration)]
    pub verify_deadline: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Content is zeros except for 16 random bytes per MiB, so that hddsim stores little of it
    #[arg(long)]
    pub sparse: bool,
    /// Client i of N shortens its first master to (i + 1) / N, so that masters end at different times
    #[arg(long)]
    pub stagger: bool,
    /// Start parts at no more than this many bytes per second, over all clients
    #[arg(long, value_parser = parse_size)]
    pub rate_limit: Option<u64>,
    /// Apply --rate-limit only from this long after the start of the ingest phase
    #[arg(long, default_value = "0.001", value_parser = parse_duration)]
    pub rate_limit_delay: Duration,
    /// Readers that GET and compare completed masters during the ingest phase, each master once
    #[arg(long, default_value_t = 0)]
    pub concurrent_readers: usize,
    /// Clients that time small uploads, and ranges of completed masters, during the ingest phase
    #[arg(long, default_value_t = 0)]
    pub probers: usize,
    /// Each client deletes its previous master after it has completed the next one
    #[arg(long, conflicts_with_all = ["concurrent_readers", "probers"])]
    pub delete_previous: bool,
    /// File that gets one JSON line of counters every 50 ms
    #[arg(long)]
    pub progress: Option<PathBuf>,
    /// Before each phase, print "phase NAME" and wait for a line on standard input
    #[arg(long)]
    pub sync_phases: bool,
}

fn parse_size(text: &str) -> Result<u64, String> {
    let (digits, shift) = [("KiB", 10), ("MiB", 20), ("GiB", 30)]
        .into_iter()
        .find_map(|(suffix, shift)| Some((text.strip_suffix(suffix)?, shift)))
        .unwrap_or((text, 0));
    let size = digits.parse().ok().and_then(|count: u64| count.checked_mul(1 << shift));
    size.filter(|size| (1..=5 << 30).contains(size)).ok_or("expected a size from 1 to 5GiB".into())
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>, String> {
    let (min, max) = text.split_once('-').unwrap_or((text, text));
    match (min.parse(), max.parse()) {
        (Ok(min @ 1..), Ok(max @ ..=10_000)) if min <= max => Ok(min..=max),
        _ => Err("expected COUNT or MIN-MAX with 1 <= MIN <= MAX <= 10000".into()),
    }
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=1e6).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected seconds from 0.001 to 1000000".into())
}
