//! The description of a load.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use barrow_types::{MAX_PART_COUNT, MAX_PART_SIZE};
use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use clap::{Args, Command, FromArgMatches};

const MAX_COUNT: u64 = 1_000_000;
const MAX_SKEW: f64 = 10.0;

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Uploads")]
pub(crate) struct Workload {
    /// Bucket to upload to. It is created if it does not exist
    #[arg(long, default_value = "barrow-bench")]
    pub bucket: String,
    /// Simulated clients. Each uploads one master after another
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = build_count_parser(1))]
    pub clients: usize,
    /// Concurrent parts of each client
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = build_count_parser(1))]
    pub parts_in_flight: usize,
    /// Size of each part
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = parse_size)]
    pub part_size: u64,
    /// Parts per master, or a range such as 300-3000. A master of one part uses PutObject
    #[arg(long, value_name = "COUNT", default_value = "16-32", value_parser = parse_part_counts)]
    pub parts: RangeInclusive<u64>,
    /// Masters per client [default: 1, or unlimited with --duration]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    pub masters: Option<usize>,
    /// Start no part after this time. Masters in progress complete with the parts they have
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Comma-separated bytes per second that clients can send, which are assigned to them in turn.
    /// Use parts of at least 4 MiB with slow links: a waiting part sends up to 1 MiB into socket buffers.
    #[arg(long, value_name = "SIZES", value_delimiter = ',', value_parser = parse_link_speed)]
    pub link_speeds: Vec<NonZeroU64>,
    /// Choose keys that pin the clients evenly to the sets of a cluster with `placement.sample_count = 1`
    #[arg(long)]
    pub balance_sets: bool,
    #[command(flatten)]
    pub reads: ReadWorkload,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Range reads during the uploads")]
pub(crate) struct ReadWorkload {
    /// Concurrent readers
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = build_count_parser(0))]
    pub readers: usize,
    /// Least time between the starts of one reader's requests
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    pub read_interval: Duration,
    /// Size of each range
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = parse_size)]
    pub range_size: u64,
    /// Objects to read. They are uploaded before the run starts
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = build_count_parser(1))]
    pub read_objects: usize,
    /// Zipf exponent of the objects' popularity; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0, value_parser = parse_skew)]
    pub read_skew: f64,
}

impl Workload {
    pub fn get_masters_per_client(&self) -> usize {
        self.masters.unwrap_or(if self.duration.is_some() { usize::MAX } else { 1 })
    }
}

impl Default for Workload {
    /// Returns the defaults of the command line.
    fn default() -> Self {
        let matches = Self::augment_args(Command::new("bench")).get_matches_from(["bench"]);
        Self::from_arg_matches(&matches).expect("every option has a valid default")
    }
}

pub(crate) fn build_count_parser(minimum: u64) -> RangedU64ValueParser<usize> {
    (minimum..=MAX_COUNT).into()
}

fn parse_size(text: &str) -> Result<u64, String> {
    let size = Some(text.parse::<ByteSize>()?.0).filter(|size| (1..=MAX_PART_SIZE).contains(size));
    size.ok_or_else(|| format!("expected a size from 1 B to {}", ByteSize(MAX_PART_SIZE)))
}

fn parse_link_speed(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(text.parse::<ByteSize>()?.0).ok_or_else(|| "expected at least 1 B".to_owned())
}

pub(crate) fn parse_skew(text: &str) -> Result<f64, String> {
    let skew = text.parse().ok().filter(|skew| (0.0..=MAX_SKEW).contains(skew));
    skew.ok_or_else(|| format!("expected a number from 0 to {MAX_SKEW}"))
}

fn parse_part_counts(text: &str) -> Result<RangeInclusive<u64>, String> {
    let (minimum, maximum) = text.split_once('-').unwrap_or((text, text));
    match (minimum.parse(), maximum.parse()) {
        (Ok(minimum @ 1..), Ok(maximum))
            if (minimum..=MAX_PART_COUNT as u64).contains(&maximum) =>
        {
            Ok(minimum..=maximum)
        }
        _ => Err(format!("expected COUNT or MIN-MAX with 1 <= MIN <= MAX <= {MAX_PART_COUNT}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_counts_are_a_number_or_an_ordered_range() {
        assert_eq!(parse_part_counts("7"), Ok(7..=7));
        assert_eq!(parse_part_counts("300-10000"), Ok(300..=10_000));
        for text in ["", "0", "5-4", "1-10001", "-3", "1-2-3"] {
            assert!(parse_part_counts(text).is_err(), "{text:?} was accepted");
        }
    }
}
