//! A bucket between a reset that may have missed its changes, and the salvage that finds them.

use super::{BucketChange, BucketRecord, BucketSettings, VersioningStatus};

impl BucketRecord {
    /// Returns the settings that the bucket has once any pending change of them has finished.
    pub fn get_final_settings(&self) -> Option<&BucketSettings> {
        match self.get_pending_change() {
            Some(BucketChange::Settings(settings)) => Some(settings),
            _ => self.bucket.as_ref().map(|bucket| &bucket.settings),
        }
    }

    /// Replaces settings that may be outdated with ones that delete no data: it enables versioning,
    /// and disables the lifecycle rules.
    pub fn apply_safe_settings(&mut self) {
        let Some(mut settings) = self.get_final_settings().cloned() else { return };
        settings.set_versioning(true).expect("only a suspension can fail");
        settings.disable_rules();
        self.replace_settings(settings);
    }

    /// Takes the bucket from `old`, even if this record is later. Object lock stays enabled, because
    /// a client may have locked versions since the reset.
    pub fn restore_bucket(&mut self, old: &Self) {
        let Some(mut settings) = old.get_final_settings().cloned() else { return };
        if let Some(current) = self.get_final_settings() {
            if settings.object_lock.is_none() && current.object_lock.is_some() {
                settings.object_lock = Some(Default::default());
                settings.versioning.status = VersioningStatus::Enabled;
            }
            // Keys keep the highest state that they have seen.
            if settings.versioning < current.versioning {
                let is_changed = settings.versioning.status != current.versioning.status;
                settings.versioning.revision = current.versioning.revision + u64::from(is_changed);
            }
        }
        self.merge_record(old);
        self.replace_settings(settings);
    }

    /// Ends a pending change, which no client has been told of, unless `settings` are already in effect.
    fn replace_settings(&mut self, settings: BucketSettings) {
        let is_final = self.get_final_settings() == Some(&settings);
        if let Some(bucket) = self.bucket.as_mut().filter(|it| !is_final || it.settings != settings)
        {
            bucket.settings = settings;
            (self.revision, self.pending) = (self.revision + 1, None);
        }
    }
}

impl BucketSettings {
    /// Takes from `old` each setting that still has the value that the bucket has `inherited` at the
    /// reset. A client may have set that value again, so versioning stays enabled and rules disabled.
    pub fn restore_unchanged_values(&mut self, inherited: &Self, old: &Self) {
        fn restore_value<T: Clone + PartialEq>(current: &mut T, inherited: &T, old: &T) {
            if current == inherited {
                current.clone_from(old);
            }
        }
        let mut old = Self { object_lock: old.object_lock.or(self.object_lock), ..old.clone() };
        old.disable_rules();
        self.restore_protection(&old);
        restore_value(&mut self.object_lock, &inherited.object_lock, &old.object_lock);
        restore_value(&mut self.lifecycle, &inherited.lifecycle, &old.lifecycle);
        restore_value(&mut self.cors, &inherited.cors, &old.cors);
        restore_value(&mut self.tags, &inherited.tags, &old.tags);
        restore_value(
            &mut self.public_access_block,
            &inherited.public_access_block,
            &old.public_access_block,
        );
        restore_value(
            &mut self.object_ownership,
            &inherited.object_ownership,
            &old.object_ownership,
        );
    }

    fn disable_rules(&mut self) {
        self.lifecycle.iter_mut().for_each(|rule| rule.is_enabled = false);
    }
}
