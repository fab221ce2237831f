//! A set on XFS, whose last blocks another program has taken.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::fs::{FallocateFlags, fallocate};

use super::*;
use crate::repair::get_content;
use crate::wait_for_answer;

fn run_script(script: &str, path: &Path) -> Result<()> {
    let status = Command::new("sh").args(["-ec", script]).arg(path).status()?;
    ensure!(status.success(), "{script} with {path:?}: {status}");
    Ok(())
}

struct XfsMount(PathBuf);

impl XfsMount {
    /// Moves the contents of `path` to a new file system, which is mounted there.
    fn replace_directory(path: &Path) -> Result<Self> {
        let mount = Self(path.to_owned());
        let script = r#"truncate --size=320M "$0.img"; mkfs.xfs -q "$0.img"; mv "$0" "$0.old"
            mkdir "$0"; mount -o loop "$0.img" "$0"; cp -aT "$0.old" "$0""#;
        run_script(script, path).map(|()| mount)
    }

    fn take_free_blocks(&self) -> Result<()> {
        let mut file = fs::File::options().append(true).create(true).open(self.0.join("filler"))?;
        for size in [MIB, 4096] {
            let allocate = |end| fallocate(&file, FallocateFlags::empty(), end, size);
            while allocate(file.metadata()?.len()).is_ok() {}
        }
        while file.write_all(&[1; 4096]).is_ok() {}
        Ok(file.sync_all()?)
    }
}

impl Drop for XfsMount {
    fn drop(&mut self) {
        _ = run_script(r#"umount --lazy "$0""#, &self.0);
    }
}

#[tokio::test]
#[ignore = "needs root, loop devices and mkfs.xfs"]
async fn full_set_starts_reads_aborts_and_deletes() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.kill_nodes(0..12).await?;
    let mounts = cluster.list_disks().into_iter().map(|it| XfsMount::replace_directory(&it.path));
    let mounts = mounts.collect::<Result<Vec<_>>>()?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    upload_master(&client, 0).await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    cluster.wait_until_healthy().await?;

    cluster.kill_nodes(0..12).await?;
    mounts.iter().try_for_each(XfsMount::take_free_blocks)?;
    cluster.start_nodes(0..12).await?;
    for index in 0..12 {
        wait_for_disk_state(&cluster, index, "serving", "").await?;
    }
    verify_master(&client, 0).await?;
    client.abort_upload(&upload).await?;
    client.delete_object(BUCKET, "master0").await?;
    wait_until("the shards are deleted", || async { Ok(cluster.find_files("shard").is_empty()) })
        .await
}

#[tokio::test]
#[ignore = "needs root, loop devices and mkfs.xfs"]
async fn read_only_disk_starts_with_seven_others_and_recovers() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    crate::s3_api::wait_for_newest_version(&cluster).await?;
    upload_master(&client, 0).await?;
    cluster.kill_node(0).await?;
    let mount = XfsMount::replace_directory(&cluster.list_disks()[0].path)?;
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await?;

    cluster.kill_nodes(0..12).await?;
    run_script(r#"mount -o remount,ro "$0""#, &mount.0)?;
    cluster.start_nodes(0..8).await?;
    let client = cluster.create_node_client(1);
    wait_for_answer(async || client.verify_object(BUCKET, "master0", get_content(0)).await)
        .await??;

    cluster.start_nodes(8..12).await?;
    run_script(r#"mount -o remount,rw "$0""#, &mount.0)?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
#[ignore = "needs root, loop devices and mkfs.xfs"]
async fn verify_rewrites_a_manifest_that_only_the_page_cache_has() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.kill_node(0).await?;
    let mount = XfsMount::replace_directory(&cluster.list_disks()[0].path)?;
    cluster.start_node(0).await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;

    let mut paths = cluster.find_files("manifest").into_iter();
    let manifest = fs::read(paths.find(|it| it.starts_with(&mount.0)).context("no manifest")?)?;
    let image_path = mount.0.with_extension("img");
    let find_blocks = || -> Result<Vec<u64>> {
        let image = fs::read(&image_path)?;
        let blocks = (0..).step_by(4096).zip(image.chunks(4096));
        Ok(blocks.filter(|(_, it)| it.starts_with(&manifest)).map(|(offset, _)| offset).collect())
    };
    let (offsets, image) = (find_blocks()?, fs::File::options().write(true).open(&image_path)?);
    assert!(!offsets.is_empty());
    offsets.into_iter().try_for_each(|offset| image.write_all_at(&[0; 4096], offset))?;

    cluster.run_command(&["admin", "verify", "masters/master0"]).await?;
    assert!(!find_blocks()?.is_empty(), "the device lacks the manifest");
    Ok(())
}
