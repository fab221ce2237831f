//! The nodes' Prometheus metrics.

use anyhow::{Context, Result};
use barrow_client::{Method, Request};
use futures::future::try_join_all;

use crate::Cluster;

/// Samples in the order of the exposition: the name with its labels, and the value.
#[derive(Clone, Debug, Default)]
pub struct Metrics(pub Vec<(String, f64)>);

impl Metrics {
    fn parse_text(text: &str) -> Result<Self> {
        let parse_line = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        let lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        lines
            .map(|line| parse_line(line).with_context(|| format!("invalid metrics line {line:?}")))
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Returns the values that match `selector`: a name, optionally with one label, such as
    /// `barrow_requests_total{status="503"}`.
    pub fn select_values(&self, selector: &str) -> impl Iterator<Item = f64> {
        fn split_labels(series: &str) -> (&str, &str) {
            series.trim_end_matches('}').split_once('{').unwrap_or((series, ""))
        }
        let (expected_name, expected_label) = split_labels(selector);
        self.0.iter().filter_map(move |(series, value)| {
            let (name, labels) = split_labels(series);
            (name == expected_name && labels.contains(expected_label)).then_some(*value)
        })
    }

    /// Sums [`Self::select_values`]. A counter that was never incremented is absent, and gives 0.
    pub fn sum_values(&self, selector: &str) -> f64 {
        self.select_values(selector).fold(0.0, |sum, value| sum + value)
    }
}

impl Cluster {
    pub async fn get_node_metrics(&self, index: usize) -> Result<Metrics> {
        let request = Request::new(Method::GET, "/_barrow/metrics");
        Metrics::parse_text(&self.create_node_client(index).send(&request).await?.get_text())
    }

    /// Returns the samples of all running nodes. None of them may be paused.
    pub async fn get_metrics(&self) -> Result<Metrics> {
        let calls = self.list_running_nodes().into_iter().map(|index| self.get_node_metrics(index));
        Ok(Metrics(try_join_all(calls).await?.into_iter().flat_map(|metrics| metrics.0).collect()))
    }
}
