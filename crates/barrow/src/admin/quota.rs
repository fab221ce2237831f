//! `barrow admin set-quota`.

use anyhow::{Context, Result, anyhow};
use barrow_admin::SetQuota;
use bytesize::ByteSize;
use clap::Args;

use super::output::format_bytes;
use crate::ConfigArgument;

#[derive(Args)]
pub struct SetQuotaArguments {
    bucket: String,
    /// The limit on all versions and open uploads, such as 20TB, or `none`
    #[arg(value_name = "SIZE|none")]
    size: String,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn set_quota(
    SetQuotaArguments { bucket, size, config }: SetQuotaArguments,
) -> Result<()> {
    let quota = (!size.eq_ignore_ascii_case("none")).then(|| size.parse::<ByteSize>()).transpose();
    let quota = quota.map_err(|_| anyhow!("{size:?} is neither a size such as 20TB nor `none`"))?;
    let call = SetQuota { bucket, quota_bytes: quota.map(|size| size.as_u64()) };
    let result = config.create_admin_client()?.call_cluster(&call).await;
    result.with_context(|| format!("cannot set the quota of {:?}", call.bucket))?;
    match call.quota_bytes {
        Some(bytes) => {
            println!("The bucket {} has a quota of {}.", call.bucket, format_bytes(bytes))
        }
        None => println!("The bucket {} has no quota.", call.bucket),
    }
    Ok(())
}
