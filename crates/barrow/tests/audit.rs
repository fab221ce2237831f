//! A short run of the audit. `docs/testing.md` has the command for the long one.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_audit::{RunOptions, check_history, record_history};
use bytesize::ByteSize;

#[tokio::test(flavor = "multi_thread")]
async fn cluster_keeps_every_promise_under_faults() -> Result<()> {
    let options = RunOptions {
        binary: env!("CARGO_BIN_EXE_barrow").into(),
        history: Path::new(env!("CARGO_TARGET_TMPDIR")).join("history.jsonl"),
        seed: 1,
        round_count: 1,
        max_fault_duration: Duration::from_secs(4),
        client_count: 12,
        race_count: 50,
        set_count: 3,
        max_part_size: ByteSize::mib(12),
        uses_tls: true,
    };
    let recording = record_history(&options).await;
    let report = check_history(&options.history)?;
    println!("{report}");
    recording.and(report.require_success()).with_context(|| format!("see {:?}", options.history))
}
