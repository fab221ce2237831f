//! What a bucket's owner can configure.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::BucketError;
use super::cors::CorsRule;
use super::lifecycle::LifecycleRule;
use super::versioning::{DefaultRetention, ObjectLockSettings, Versioning, VersioningStatus};
use crate::records::delivery::{DeliveryRules, NotificationRule, ReplicationRule};

/// `Default` describes a new bucket, and every bucket of release 0.1.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketSettings {
    pub versioning: Versioning,
    /// `None` unless object lock is enabled.
    pub object_lock: Option<ObjectLockSettings>,
    pub lifecycle: Vec<LifecycleRule>,
    pub cors: Vec<CorsRule>,
    pub tags: BTreeMap<String, String>,
    pub public_access_block: Option<PublicAccessBlock>,
    pub object_ownership: Option<ObjectOwnership>,
    /// `None` without any rule. The bucket's record stores this in an optional field.
    #[serde(skip)]
    pub delivery: Option<Arc<DeliveryRules>>,
}

impl BucketSettings {
    pub fn list_notification_rules(&self) -> &[NotificationRule] {
        self.delivery.as_ref().map_or(&[], |rules| &rules.notifications)
    }

    pub fn list_replication_rules(&self) -> &[ReplicationRule] {
        self.delivery.as_ref().map_or(&[], |rules| &rules.replication)
    }

    /// Replication rules need versioning.
    pub fn change_delivery_rules(
        &mut self,
        change: impl FnOnce(&mut DeliveryRules),
    ) -> Result<(), BucketError> {
        let mut rules = self.delivery.as_deref().cloned().unwrap_or_default();
        change(&mut rules);
        if !rules.replication.is_empty() && self.versioning.status != VersioningStatus::Enabled {
            return Err(BucketError::ObjectLockNeedsVersioning);
        }
        self.delivery = (rules != DeliveryRules::default()).then(|| Arc::new(rules));
        Ok(())
    }

    /// Takes each value from `pending` that destroys less data than the current one. Settings that
    /// destroy none stay as they are.
    pub(super) fn adopt_safer_values(&mut self, pending: &Self) {
        if pending.versioning.status == VersioningStatus::Enabled {
            self.versioning = pending.versioning;
        }
        let get_strength = |lock: Option<ObjectLockSettings>| {
            lock.map(|lock| lock.default_retention.map(DefaultRetention::get_strength))
        };
        if get_strength(pending.object_lock) > get_strength(self.object_lock) {
            self.object_lock = pending.object_lock;
        }
        self.lifecycle.retain(|rule| pending.lifecycle.contains(rule));
    }
}

/// Every value holds without enforcement, because no bucket or object can be made public.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicAccessBlock {
    pub blocks_public_acls: bool,
    pub ignores_public_acls: bool,
    pub blocks_public_policy: bool,
    pub restricts_public_buckets: bool,
}

/// All values have the same effect, because one account owns every bucket and writes every object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObjectOwnership {
    BucketOwnerEnforced,
    BucketOwnerPreferred,
    ObjectWriter,
}
