//! `barrow bench` and `barrow demo`.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, Signal, wait_until};
use serde_json::Value;
use tokio::process::Command;

use crate::{BUCKET, configure_cluster, start_cluster, start_cluster_with};

const BINARY: &str = env!("CARGO_BIN_EXE_barrow");

fn build_bench_command(cluster: &Cluster, options: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["bench", "--json", "--bucket", BUCKET]).args(options.split_whitespace());
    command.arg("--config").arg(&cluster.config_path);
    command.current_dir(cluster.get_directory()).kill_on_drop(true);
    command
}

async fn read_report(command: &mut Command, expected_exit_status: i32) -> Result<Value> {
    let output = command.output().await?;
    assert_eq!(output.status.code(), Some(expected_exit_status), "{output:?}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[tokio::test]
async fn several_sets_take_more_parts_than_there_are_permits() -> Result<()> {
    let builder = configure_cluster().with_nodes(16).with_disks_per_node(3);
    let (cluster, client) =
        start_cluster_with(builder.with_setting("admission.permits", 8)).await?;
    let options = "--clients 32 --parts 20 --part-size 16KiB --readers 2 --range-size 5kB";
    let report = read_report(&mut build_bench_command(&cluster, options), 0).await?;
    assert_eq!(report["masters_verified"], 32);
    assert_eq!(report["verified_bytes"], 32 * 20 * 16 * 1024);
    assert_eq!(client.list_objects(BUCKET, "").await?, []);
    Ok(())
}

#[tokio::test]
async fn recordings_with_a_common_start_merge() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let start = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(10));
    let mut commands = ["a.json", "b.json"].map(|path| {
        let options =
            format!("--clients 3 --parts 2 --part-size 4kB --start-at {start} --output {path}");
        build_bench_command(&cluster, &options)
    });
    futures::future::try_join_all(commands.iter_mut().map(|command| read_report(command, 0)))
        .await?;
    let mut merge = Command::new(BINARY);
    merge
        .args(["bench", "merge", "--json", "a.json", "b.json"])
        .current_dir(cluster.get_directory());
    let report = read_report(&mut merge, 0).await?;
    assert_eq!(report["verified_bytes"], 2 * 3 * 2 * 4000);
    assert_eq!(report["latency_seconds"]["part"]["count"], 2 * 3 * 2);
    Ok(())
}

#[tokio::test]
async fn refused_masters_count_as_failed_and_give_no_goodput() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let mut command = build_bench_command(&cluster, "--clients 2 --parts 2 --part-size 10");
    let report = read_report(&mut command, 1).await?;
    assert_eq!(report["masters_failed"], 2);
    assert_eq!(report["failed_attempts"]["EntityTooSmall"], 2);
    assert_eq!(report["goodput_mb_s"], 0.0);
    Ok(())
}

#[tokio::test]
async fn interrupted_run_verifies_and_reports_a_replaced_master_as_corrupt() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let options = "--clients 1 --parts 2 --part-size 4kB --duration 1h";
    let child =
        build_bench_command(&cluster, options).stdout(std::process::Stdio::piped()).spawn()?;
    let has_master = || async { Ok(!client.list_objects(BUCKET, "").await?.is_empty()) };
    wait_until("a master is complete", has_master).await?;
    let key = client.list_objects(BUCKET, "").await?.remove(0).key;
    client.put_object(BUCKET, &key, Content::new(1, 8000)).await?;

    let pid = child.id().and_then(|id| rustix::process::Pid::from_raw(id as i32));
    rustix::process::kill_process(pid.expect("the child is running"), Signal::INT)?;
    let output = child.wait_with_output().await?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!((output.status.code(), &report["masters_corrupt"]), (Some(3), &1.into()));
    Ok(())
}

#[tokio::test]
async fn demo_verifies_every_master_and_removes_its_files() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut command = Command::new(BINARY);
    let output =
        command.args(["demo", "--size", "60MB", "--dir"]).arg(directory.path()).output().await?;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(String::from_utf8(output.stdout)?.matches(" byte-exact\n").count(), 6);
    assert_eq!(directory.path().read_dir()?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn masters_are_uploaded_with_one_key_and_verified_with_another() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let entry = "[[access_keys]]\nid = 'render'\nsecret.file = 'secrets/admin.key'\n\
                 buckets.masters = ['write']";
    let config = fs::read_to_string(&cluster.config_path)? + entry;
    fs::write(&cluster.config_path, config)?;
    let options = "--clients 1 --parts 2 --part-size 4kB --upload-key render";
    let report = read_report(&mut build_bench_command(&cluster, options), 1).await?;
    assert_eq!(report["failed_attempts"]["InvalidAccessKeyId"], 1, "no node has the key yet");

    cluster.kill_nodes(0..cluster.nodes.len()).await?;
    cluster.start_nodes(0..cluster.nodes.len()).await?;
    cluster.wait_until_healthy().await?;
    let verification_time = SystemTime::now() + Duration::from_secs(3);
    let options = format!("{options} --verify-at {}", humantime::format_rfc3339(verification_time));
    let report = read_report(&mut build_bench_command(&cluster, &options), 0).await?;
    assert_eq!(report["masters_verified"], 1);
    assert!(SystemTime::now() >= verification_time);
    Ok(())
}

#[tokio::test]
async fn environment_supplies_the_configuration() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let mut command = Command::new(BINARY);
    command.args([
        "bench",
        "--json",
        "--bucket",
        BUCKET,
        "--clients=1",
        "--parts=1",
        "--part-size=16KiB",
    ]);
    command.env("BARROW_CONFIG", &cluster.config_path).current_dir(cluster.get_directory());
    assert_eq!(read_report(&mut command, 0).await?["masters_verified"], 1);
    Ok(())
}
