//! Text formatting that the admin commands share.

use std::io::{self, Write};

use anyhow::Result;
use barrow_protocol::reports::Health;
use bytesize::ByteSize;
use console::{StyledObject, style};
use serde::Serialize;

/// Longer lists are cut off in text.
const MAX_LINE_COUNT: usize = 24;

/// Prints `report` as JSON if `is_json`, and otherwise with `write_text`.
pub fn print_report<T: Serialize>(
    report: &T,
    is_json: bool,
    write_text: fn(&mut dyn Write, &T) -> io::Result<()>,
) -> Result<()> {
    let mut output = io::stdout().lock();
    let result = match is_json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(report)?),
        false => write_text(&mut output, report),
    };
    match result {
        // A reader such as `head` must not change the exit status, which is the report's verdict.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Formats `lines` as an indented list to follow a colon.
pub fn summarize_lines(lines: &[String]) -> String {
    summarize_first_lines(lines, lines.len() as u64)
}

/// Like [`summarize_lines`], if `lines` are only the first of `total_count`.
pub fn summarize_first_lines(lines: &[String], total_count: u64) -> String {
    let mut text: String =
        lines.iter().take(MAX_LINE_COUNT).flat_map(|line| ["\n  ", line]).collect();
    let omitted_count = total_count.saturating_sub(lines.len().min(MAX_LINE_COUNT) as u64);
    if omitted_count > 0 {
        text += &format!("\n  and {omitted_count} more");
    }
    text
}

pub fn warn_of_failures(failures: &[String]) {
    if !failures.is_empty() {
        eprintln!("warning: the command failed on these nodes:{}", summarize_lines(failures));
    }
}

/// Escapes the control characters of an object's name, so that it cannot control the terminal.
pub fn escape_name(name: &str) -> String {
    let escape_character = |character: char| {
        let is_directional = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_directional {
            character.escape_debug().to_string()
        } else {
            character.into()
        }
    };
    name.chars().map(escape_character).collect()
}

pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

/// Returns 0 if `total_bytes` is 0, as it is for a disk or set that has not reported.
pub fn compute_used_fraction(free_bytes: u64, total_bytes: u64) -> f64 {
    total_bytes.saturating_sub(free_bytes) as f64 / total_bytes.max(1) as f64
}

pub fn format_fullness(free_bytes: u64, total_bytes: u64) -> String {
    let used_percent = 100.0 * compute_used_fraction(free_bytes, total_bytes);
    format!("{used_percent:.0}% full, {} free", format_bytes(free_bytes))
}

/// Uses the largest unit of which there are at least 2.
pub fn format_age(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} d", seconds / 86_400),
    }
}

pub fn format_health(health: Health) -> StyledObject<&'static str> {
    match health {
        Health::Healthy => style("healthy").green(),
        Health::Degraded => style("degraded").yellow(),
        Health::Unknown => style("unknown").red(),
        Health::AtRisk => style("at risk").red(),
    }
}
