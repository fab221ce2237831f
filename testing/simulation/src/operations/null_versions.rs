//! The id `null` names another version after each write without versioning.

use anyhow::Result;
use barrow_types::VersionId;
use futures::future::try_join_all;

use super::delete::delete_object;
use super::get::head_version;
use super::put::{put_conditionally, put_object};
use super::settings::{Setting, change_setting};
use crate::model::Key;
use crate::workload::Workload;

const READER_COUNT: usize = 16;

/// Makes a `null` version noncurrent, and replaces it while other clients read it.
pub async fn replace_noncurrent_null(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let set_versioning = |is_enabled| {
        change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(is_enabled))
    };
    if set_versioning(false).await?.is_none() {
        return Ok(());
    }
    put_object(workload, key).await?;
    set_versioning(true).await?;
    match workload.world.random.generate_bool(0.7) {
        true => _ = put_object(workload, key).await?,
        false => _ = delete_object(workload, key).await?,
    }
    set_versioning(false).await?;
    let readers = (0..READER_COUNT).map(async |_| {
        workload.wait_for_race().await;
        head_version(workload, key, Some(VersionId::Null)).await
    });
    futures::try_join!(put_conditionally(workload, key), try_join_all(readers)).map(drop)
}
