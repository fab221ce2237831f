//! The `barrow admin` and `barrow fault` commands.

use std::process::Output;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;
use tokio::process::Command;

use crate::{Cluster, Disk, wait_until};

impl Cluster {
    /// Runs `barrow ARGUMENTS --config FILE`, whatever its exit status.
    pub async fn try_command(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--config").arg(&self.config_path).kill_on_drop(true);
        Ok(command.output().await?)
    }

    /// Runs `barrow ARGUMENTS --config FILE`, requires success, and returns the standard output.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let output = self.try_command(arguments).await?;
        ensure!(output.status.success(), "barrow {} failed: {output:?}", arguments.join(" "));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Injects faults into the disk `disk_id`, or `"all"`. `options` are those of
    /// `barrow fault set`, such as `"--bandwidth 1MB --latency 8ms"`.
    pub async fn set_fault(&self, disk_id: &str, options: &str) -> Result<()> {
        let mut arguments = vec!["fault", "set", "--disk", disk_id];
        arguments.extend(options.split_whitespace());
        self.run_command(&arguments).await.map(drop)
    }

    pub async fn clear_fault(&self, disk_id: &str) -> Result<()> {
        self.run_command(&["fault", "clear", "--disk", disk_id]).await.map(drop)
    }

    /// Returns the output of `barrow admin status --json`, healthy or not.
    pub async fn get_status(&self) -> Result<Value> {
        let output = self.try_command(&["admin", "status", "--json"]).await?;
        serde_json::from_slice(&output.stdout).with_context(|| format!("no JSON in {output:?}"))
    }

    /// Waits until `barrow admin status` exits with status 0.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        let is_healthy = || async { self.run_command(&["admin", "status"]).await.map(|_| true) };
        wait_until("the cluster is healthy", is_healthy).await
    }

    /// Returns the output of `barrow admin inspect --json` for an object.
    pub async fn inspect_object(&self, bucket: &str, key: &str) -> Result<Value> {
        let arguments = ["admin", "inspect", "--json", &format!("{bucket}/{key}")];
        Ok(self.run_command(&arguments).await?.parse()?)
    }

    /// Returns the output of `barrow admin inspect --json` for an open upload.
    pub async fn inspect_upload(&self, upload: &barrow_client::Upload) -> Result<Value> {
        let path = format!("{}/{}", upload.bucket, upload.key);
        let arguments =
            ["admin", "inspect", "--json", &path, &format!("--upload-id={}", upload.id)];
        Ok(self.run_command(&arguments).await?.parse()?)
    }

    /// Returns the disks that are recorded as holding every part of an object.
    pub async fn get_holders(&self, bucket: &str, key: &str) -> Result<Vec<&Disk>> {
        self.find_disks(&self.inspect_object(bucket, key).await?["holders"])
    }

    fn find_disks(&self, ids: &Value) -> Result<Vec<&Disk>> {
        Vec::<&str>::deserialize(ids)?.into_iter().map(|id| self.find_disk(id)).collect()
    }
}
