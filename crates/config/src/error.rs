//! Configuration errors, and the checks that the sections share.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use barrow_placement::{ExpansionNumber, LayoutError};

use crate::characters::{describe_character, escape_invisible, is_invisible};

const MAX_IDENTIFIER_LENGTH: usize = 253;
const MAX_EXCERPT_LENGTH: usize = 120;

#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    kind: ErrorKind,
}

impl ConfigError {
    pub(crate) fn new(path: impl Into<PathBuf>, kind: impl Into<ErrorKind>) -> Self {
        Self { path: path.into(), kind: kind.into() }
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ErrorKind {
    #[error("cannot read the configuration file: {0}")]
    Read(#[from] io::Error),
    #[error("{0}")]
    Parse(String),
    #[error(transparent)]
    Value(#[from] InvalidValue),
    #[error("nodes: {0}")]
    Layout(#[from] LayoutError),
    #[error(
        "nodes: the nodes of expansion {0} must form sets as a cluster of their own would: {1}"
    )]
    Expansion(ExpansionNumber, LayoutError),
    #[error("access_keys: no entry has admin = true")]
    NoAdminKey,
}

impl ErrorKind {
    /// Describes an `error` in the TOML `text`. `key` is absent for a syntax or top-level error.
    pub(crate) fn from_toml(text: &str, key: Option<String>, error: &toml::de::Error) -> Self {
        let key_prefix = key.map(|key| format!("{key}: ")).unwrap_or_default();
        let offset = error.span().map_or(0, |span| span.start);
        let line_index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(line_index).unwrap_or_default().trim_matches([' ', '\t']);
        // A secret written into the file by mistake must not reach the log through the error.
        let message = if key_prefix.ends_with(".secret: ") {
            r#"expected { file = "PATH" } or { env = "VARIABLE" }"#
        } else {
            error.message()
        };
        let location = if error.span().is_none_or(|span| span.end == 0) {
            String::new()
        } else if line.contains("secret") {
            format!(" (line {})", line_index + 1)
        } else {
            format!(" (line {}: {line:.MAX_EXCERPT_LENGTH$})", line_index + 1)
        };
        let cause = find_paste_error(line).filter(|_| !location.is_empty()).unwrap_or_default();
        Self::Parse(escape_invisible(&format!("{key_prefix}{message}{location}{cause}")))
    }
}

/// Names what a word processor, a web page or a chat has probably left in an invalid `line`.
fn find_paste_error(line: &str) -> Option<String> {
    if line.starts_with("```") {
        return Some("; this line is a Markdown code fence, so delete it".to_owned());
    }
    let is_unusual =
        |&character: &char| !character.is_ascii() || (is_invisible(character) && character != '\t');
    // A letter is the least likely cause, since it can be in a valid string or comment.
    let character =
        line.chars().filter(is_unusual).min_by_key(|character| character.is_alphabetic())?;
    Some(format!("; this line contains {}", describe_character(character)))
}

#[derive(Debug, thiserror::Error)]
#[error("{key} = {value}: {reason}")]
pub(crate) struct InvalidValue {
    key: String,
    value: String,
    reason: String,
}

impl InvalidValue {
    pub(crate) fn new(
        key: impl Into<String>,
        value: impl Debug,
        reason: impl Into<String>,
    ) -> Self {
        Self {
            key: key.into(),
            value: escape_invisible(&format!("{value:?}")),
            reason: reason.into(),
        }
    }
}

pub(crate) fn check_range<T: PartialOrd + Debug>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), InvalidValue> {
    if range.contains(&value) {
        return Ok(());
    }
    let reason = format!("must be between {:?} and {:?}", range.start(), range.end());
    Err(InvalidValue::new(key, value, reason))
}

/// Accepts names that need no escaping in a file name, a URL or a credential scope.
pub(crate) fn check_identifier(key: &str, value: &str) -> Result<(), InvalidValue> {
    let invalid_character = value
        .chars()
        .find(|&character| !character.is_ascii_alphanumeric() && !"-_.".contains(character));
    let is_valid = value.len() <= MAX_IDENTIFIER_LENGTH
        && value.starts_with(|first: char| first.is_ascii_alphanumeric())
        && invalid_character.is_none();
    if is_valid {
        return Ok(());
    }
    let cause = invalid_character
        .map(|character| format!("contains {}, but ", describe_character(character)))
        .unwrap_or_default();
    let reason = format!(
        "{cause}must start with a letter or digit and consist of at most {MAX_IDENTIFIER_LENGTH} \
         ASCII letters, digits, '-', '_' and '.'"
    );
    Err(InvalidValue::new(key, value, reason))
}

/// Detects a value that two keys share within one scope, such as a port on one host.
pub(crate) struct UniqueValues<'a, T>(BTreeMap<(&'a str, T), String>);

impl<'a, T: Ord + Debug + Copy> UniqueValues<'a, T> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub(crate) fn insert_value(
        &mut self,
        key: String,
        scope: &'a str,
        value: T,
    ) -> Result<(), InvalidValue> {
        match self.0.insert((scope, value), key.clone()) {
            Some(first_key) => {
                Err(InvalidValue::new(key, value, format!("duplicates {first_key}")))
            }
            None => Ok(()),
        }
    }
}
