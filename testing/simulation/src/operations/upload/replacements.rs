//! Several bodies for one part, of which the last acknowledged one must win (P2).

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use barrow_types::{PartNumber, mark_rare_branch};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{PartAttempt, Upload};
use crate::client::{Payload, SIGNING_RESOLUTION};
use crate::model::Key;
use crate::workload::Workload;

pub async fn replace_parts(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(false) };
    let writes =
        (1..).zip(upload.generate_parts()).map(|(number, it)| upload.replace_part(number, it));
    let parts: Option<Vec<_>> = try_join_all(writes).await?.into_iter().collect();
    let Some(parts) = parts else { return Ok(false) };
    upload.pause_and_check_parts(&parts).await?;
    upload.complete(&parts, false).await
}

/// A proxy delays a request until its client has stored another body with a later signature.
pub async fn send_delayed_part(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(false) };
    let upload = Upload { is_presigned: false, ..upload };
    let (delayed, parts) =
        (upload.sign_part(1, &workload.generate_payload()), [workload.generate_payload()]);
    sleep(SIGNING_RESOLUTION).await;
    if !upload.store_part(1, &parts[0]).await? {
        return Ok(false);
    }
    upload.accept_result(upload.send_part(delayed).await)?;
    // By wrong clocks, the later signature is in the future.
    if workload.world.may_have_wrong_set_clock() {
        return Ok(false);
    }
    upload.pause_and_check_parts(&parts).await?;
    upload.complete(&parts, false).await
}

impl Upload<'_> {
    /// May send other bodies before the returned one, and bodies that fail definitely after it.
    async fn replace_part(&self, number: PartNumber, payload: Payload) -> Result<Option<Payload>> {
        let random = &self.workload.world.random;
        let sign_other_body = || self.sign_part(number, &self.workload.generate_payload());
        if random.generate_bool(0.5) {
            self.accept_result(self.send_part(sign_other_body()).await)?;
        }
        if !self.store_part(number, &payload).await? {
            return Ok(None);
        }
        if random.generate_bool(0.2) {
            let result = self.send_part(PartAttempt { is_valid: false, ..sign_other_body() }).await;
            ensure!(result.is_err(), "an invalid body of part {number} was acknowledged");
        }
        if random.generate_bool(0.5) {
            let replacement = self.workload.generate_payload();
            match self.send_part(self.sign_part(number, &replacement)).await {
                Ok(()) => return Ok(Some(replacement)),
                Err(StoreError::OutcomeUnknown) => {
                    return Ok(self.store_part(number, &payload).await?.then_some(payload));
                }
                // ListParts and Complete will show whether it has taken effect after all.
                result => {
                    mark_rare_branch!("the replacement of a part is refused");
                    self.accept_result(result)?;
                }
            }
        }
        Ok(Some(payload))
    }
}
