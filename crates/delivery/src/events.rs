//! Sends the events of one key to one webhook.
//!
//! Every sender starts at the oldest pending event, and sends the next only after an acknowledgement.
//! The first arrivals are therefore in order, even if two nodes send at the same time.

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::records::{Event, KeyRecord};

use crate::dispatcher::Delivery;
use crate::error::{DeliveryError, DeliveryResult};

impl Delivery {
    /// Fails unless this node may send the events of `bucket` to the webhook `name`. With
    /// `sends_test_event`, the webhook must also acknowledge one.
    pub async fn check_webhook(
        &self,
        name: &str,
        bucket: &str,
        sends_test_event: bool,
    ) -> Result<(), DeliveryError> {
        let webhook = self.get_targets().get_webhook(name, bucket)?;
        if sends_test_event {
            webhook.client.send_test_event(bucket).await?;
        }
        Ok(())
    }

    /// Sends `events`, which 9 disks have accepted, and then those that the key gets meanwhile.
    /// `caller_has_webhook` describes the node that has delegated the attempt, whose file may be newer.
    pub(crate) async fn deliver_events(
        &self,
        key: &LocatedKey,
        name: &str,
        mut events: Vec<Event>,
        caller_has_webhook: bool,
    ) -> DeliveryResult<()> {
        while let Some(last) = events.last() {
            let mut acknowledged = None;
            let result = self.send_events(key, name, &events, &mut acknowledged).await;
            let is_removed =
                !caller_has_webhook && matches!(result, Err(DeliveryError::Unconfigured(_)));
            let result = match result {
                Err(_) if self.is_webhook_unused(key, name, is_removed).await? => {
                    tracing::warn!(webhook = name, key = %key.name, "dropped events without a rule");
                    acknowledged = Some(last.sequencer);
                    Ok(())
                }
                result => result,
            };
            if let Some(sequencer) = acknowledged {
                let acknowledge = |record: &mut KeyRecord| {
                    record.acknowledge_events(name, sequencer);
                    record.get_pending_events(name).to_vec()
                };
                events = key.change_record(acknowledge).await?;
            }
            result?;
        }
        Ok(())
    }

    async fn send_events(
        &self,
        key: &LocatedKey,
        name: &str,
        events: &[Event],
        acknowledged: &mut Option<u64>,
    ) -> DeliveryResult<()> {
        let webhook = self.get_targets().get_webhook(name, &key.name.bucket)?;
        for event in events {
            webhook.client.send_event(&key.name, event).await?;
            metrics::counter!("barrow_events_delivered_total", "target" => name.to_owned())
                .increment(1);
            *acknowledged = Some(event.sequencer);
        }
        Ok(())
    }

    /// Returns whether failed events may be dropped: the bucket no longer has a rule for the webhook,
    /// or the bucket is gone and the webhook `is_removed` from the configuration.
    async fn is_webhook_unused(
        &self,
        key: &LocatedKey,
        name: &str,
        is_removed: bool,
    ) -> Result<bool, StoreError> {
        match self.gateway.get_key_bucket(key).await {
            Ok(it) => Ok(it.settings.list_notification_rules().iter().all(|it| it.webhook != name)),
            Err(StoreError::NoSuchBucket) => Ok(is_removed),
            Err(error) => Err(error),
        }
    }
}
