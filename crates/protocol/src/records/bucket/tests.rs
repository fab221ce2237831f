//! The settings that writers use during a change. The model check covers the transitions.

use barrow_types::RetentionMode::{Compliance, Governance};

use super::*;

fn compute_effective_settings(
    current: &BucketSettings,
    pending: &BucketSettings,
) -> BucketSettings {
    let mut record = BucketRecord::default();
    record.create_bucket("masters", "owner", Timestamp(1), current);
    let change = BucketChange::Settings(Box::new(pending.clone()));
    record.begin_change("masters", 1, Invocation::from_identity(&0), Ok(change));
    assert_eq!(BucketRecord::from_bytes(&record.to_bytes()).as_ref(), Ok(&record));
    record.compute_effective_bucket().unwrap().settings
}

fn create_versioning(is_enabled: bool) -> BucketSettings {
    let mut settings = BucketSettings::default();
    settings.set_versioning(is_enabled).unwrap();
    settings
}

fn create_lock(default: Option<(barrow_types::RetentionMode, RetentionPeriod)>) -> BucketSettings {
    let default_retention = default.map(|(mode, period)| DefaultRetention { mode, period });
    BucketSettings {
        object_lock: Some(ObjectLockSettings { default_retention }),
        ..create_versioning(true)
    }
}

fn create_rules(days: &[u32]) -> BucketSettings {
    let create_rule = |&days| LifecycleRule { noncurrent_days: Some(days), ..Default::default() };
    BucketSettings { lifecycle: days.iter().map(create_rule).collect(), ..Default::default() }
}

#[test]
fn safer_value_applies_in_both_directions_of_a_change() {
    let (month, year) = (RetentionPeriod::Days(30), RetentionPeriod::Years(1));
    for (weaker, safer) in [
        (BucketSettings::default(), create_versioning(true)),
        (create_versioning(false), create_versioning(true)),
        (create_versioning(true), create_lock(None)),
        (create_lock(None), create_lock(Some((Governance, month)))),
        (create_lock(Some((Governance, month))), create_lock(Some((Governance, year)))),
        (create_lock(Some((Governance, year))), create_lock(Some((Compliance, month)))),
        (create_rules(&[1]), create_rules(&[])),
    ] {
        assert_eq!(compute_effective_settings(&weaker, &safer), safer);
        assert_eq!(compute_effective_settings(&safer, &weaker), safer);
    }
    let common = compute_effective_settings(&create_rules(&[1, 2]), &create_rules(&[2, 3]));
    assert_eq!(common, create_rules(&[2]));
}

#[test]
fn changes_without_attempts_displace_no_answer() {
    let mut record = BucketRecord::default();
    record.create_bucket("masters", "owner", Timestamp(1), &BucketSettings::default());
    let decision = Ok(BucketChange::Settings(Box::default()));
    let first = Invocation::from_identity(&0);
    for id in 0..100 {
        let invocation = Invocation::from_identity(&id);
        record.begin_change("masters", record.get_revision(), invocation, decision.clone());
        record.advance_change(record.get_revision());
    }
    assert_eq!(record.find_answer(first), Some(Ok(())));
}
