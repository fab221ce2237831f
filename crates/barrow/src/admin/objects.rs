//! The text form of the reports on objects and uploads.

use std::io::{self, Write};

use barrow_protocol::reports::{Inspection, UploadList, Verification};
use barrow_types::{READ_QUORUM, SET_SIZE};

use super::output::{escape_name, format_age, format_bytes, format_health};

pub fn write_inspection(output: &mut dyn Write, inspection: &Inspection) -> io::Result<()> {
    let describe_holders = |holders: &[String]| {
        let others = inspection.disks.iter().filter(|disk| !holders.contains(disk));
        match others.map(String::as_str).collect::<Vec<_>>().join(" ") {
            others if others.is_empty() => format!("{SET_SIZE} of {SET_SIZE}"),
            others => format!("{} of {SET_SIZE}, all except {others}", holders.len()),
        }
    };
    let storage = if inspection.is_inline { ", stored with its metadata" } else { "" };
    writeln!(
        output,
        "Size     {} ({} bytes){storage}",
        format_bytes(inspection.size),
        inspection.size
    )?;
    if let Some(etag) = &inspection.etag {
        writeln!(output, "ETag     {etag}")?;
    }
    writeln!(output, "Upload   {}", inspection.upload_id)?;
    writeln!(output, "Home     set {}", inspection.home)?;
    writeln!(output, "Owner    set {}", inspection.set)?;
    writeln!(output, "Disks    {}", inspection.disks.join(" "))?;
    writeln!(output, "Holders  {}", describe_holders(&inspection.holders))?;
    if !inspection.parts.is_empty() {
        writeln!(output, "\n PART       SIZE  HOLDERS")?;
    }
    inspection.parts.iter().try_for_each(|part| {
        let (size, holders) = (format_bytes(part.size), describe_holders(&part.holders));
        writeln!(output, "{:>5}  {size:>9}  {holders}", part.number)
    })
}

pub fn write_verification(output: &mut dyn Write, verification: &Verification) -> io::Result<()> {
    let width = verification.disks.iter().map(|disk| disk.id.len()).max().unwrap_or(0);
    for disk in &verification.disks {
        let outcome = match (&disk.error, &disk.damaged_parts[..]) {
            (Some(error), _) => format!("not verified: {error}"),
            (None, []) => "intact".to_owned(),
            (None, [part]) => format!("part {part} is missing or corrupt"),
            (None, [part, others @ ..]) => {
                format!("part {part} and {} more are missing or corrupt", others.len())
            }
        };
        let path = disk.path.as_ref().map(|path| format!(" at {path}")).unwrap_or_default();
        writeln!(output, "{:width$}{path}: {outcome}", disk.id)?;
    }
    for number in &verification.undecodable_parts {
        writeln!(output, "\nPart {number} cannot be decoded to the MD5 that its upload recorded.")?;
    }
    writeln!(
        output,
        "\nThe object is {}: every part has at least {} intact shards, and a read needs {READ_QUORUM}.",
        format_health(verification.health),
        verification.min_intact_shards
    )
}

pub fn write_uploads(output: &mut dyn Write, list: &UploadList) -> io::Result<()> {
    if let Some(first) = list.uploads.first() {
        let width = first.upload_id.len();
        let columns = "    AGE  PARTS       SIZE         RATE  LAST PART  HOLDERS  KEY";
        writeln!(output, "{:width$}  {columns}", "UPLOAD")?;
    }
    for upload in &list.uploads {
        let (size, name) = (format_bytes(upload.size), escape_name(&upload.name));
        let (id, part_count, age) =
            (&upload.upload_id, upload.part_count, format_age(upload.age_seconds));
        let rate = match upload.is_idle {
            true => "idle".to_owned(),
            false => format!("{}/s", format_bytes(upload.bytes_per_second)),
        };
        let last_part = upload.seconds_since_last_part.map_or("none".to_owned(), format_age);
        let holders = upload.common_holder_count.unwrap_or_default();
        // Without a count of holders, too few disks have reported the parts.
        let [part_count, size, rate, last_part, holders] =
            [part_count.to_string(), size, rate, last_part, holders.to_string()]
                .map(|text| if upload.common_holder_count.is_some() { text } else { "?".into() });
        writeln!(
            output,
            "{id}  {age:>7}  {part_count:>5}  {size:>9}  {rate:>11}  {last_part:>9}  {holders:>7}  {name}"
        )?;
    }
    let (shown_count, upload_count) = (list.uploads.len(), list.upload_count);
    writeln!(output, "Shown: {shown_count} of {upload_count} uploads in progress.")?;
    list.unavailable_sets.iter().try_for_each(|set| {
        writeln!(output, "Set {set} does not answer, so its uploads are missing.")
    })
}
