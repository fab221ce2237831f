//! The offline checks of a history.

mod admission;
mod delivery;
mod durability;
mod keys;
mod report;
#[cfg(test)]
mod tests;
mod uploads;

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result};

pub use self::report::Report;
use crate::history::{Call, Event};

/// The promises of `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    P9,
    Status,
    Repair,
    Versions,
    Events,
    Replication,
}

pub fn check_history(path: &Path) -> Result<Report> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let events = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    let events: Vec<Event> =
        events.collect::<Result<_, _>>().with_context(|| format!("{path:?} is not a history"))?;
    Ok(check_events(&events))
}

fn check_events(events: &[Event]) -> Report {
    let calls: Vec<&Call> = events
        .iter()
        .filter_map(|event| if let Event::Call(call) = event { Some(&**call) } else { None })
        .collect();
    let mut report = Report::new(events);
    keys::check_keys(&calls, &mut report);
    uploads::check_uploads(events, &calls, &mut report);
    durability::check_files(events, &calls, &mut report);
    for event in events {
        match event {
            Event::Call(call) => durability::check_availability(call, &mut report),
            Event::Holders { key, recorded, files } => {
                durability::check_holders(key, recorded, files, &mut report)
            }
            Event::SampledHolders { object, recorded } => {
                durability::check_sampled_holders(events, &calls, object, recorded, &mut report)
            }
            Event::ObjectLoss(object) => {
                durability::check_object_loss(events, &calls, object, &mut report)
            }
            Event::UploadLoss { time, upload_id } => {
                durability::check_upload_loss(events, &calls, *time, upload_id, &mut report)
            }
            Event::Status(status) => durability::check_status(status, &mut report),
            Event::Overload(overload) => admission::check_overload(overload, &mut report),
            Event::Recovery { is_healthy, .. } => {
                report.check_rule(
                    Promise::Repair,
                    "the cluster returns to 12 holders",
                    *is_healthy,
                    event,
                );
            }
            Event::VersionCheck { violation } => {
                let rule = "a version exists until it is deleted, and a locked one never is";
                report.check_rule(Promise::Versions, rule, violation.is_none(), event);
            }
            Event::CompletedVersion { defect, .. } => {
                let rule = "the second site has every version that was COMPLETED";
                report.check_rule(Promise::Replication, rule, defect.is_none(), event);
            }
            Event::Deliveries(deliveries) => delivery::check_deliveries(deliveries, &mut report),
            Event::Crash { .. } => report.check_rule(Promise::P9, "no node crashes", false, event),
            _ => {}
        }
    }
    report
}
