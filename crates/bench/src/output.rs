//! Prints results as text or JSON.

use std::fmt::Display;
use std::io::Write;

use anyhow::Result;
use serde::Serialize;

pub(crate) fn print_result(result: &(impl Display + Serialize), as_json: bool) -> Result<()> {
    let text = if as_json { serde_json::to_string(result)? } else { result.to_string() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
