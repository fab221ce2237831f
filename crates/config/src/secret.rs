//! Secrets, which the configuration file refers to but never contains.

use std::path::{Path, PathBuf};
use std::{env, fmt};

use serde::Deserialize;

use crate::error::InvalidValue;
use crate::read_text_file;

const MIN_SECRET_LENGTH: usize = 16;
const COMMENT_MARKERS: [&str; 3] = ["#", ";", "//"];
/// Starts the secret of every created key, so that a node can keep one out of its logs without
/// knowing the key.
pub const CREATED_SECRET_PREFIX: &str = "barrow-sk-";

/// A string that `Debug` does not print.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(String);

impl Secret {
    pub fn new(value: impl Into<String>) -> Self {
        Self(value.into())
    }

    pub fn expose_value(&self) -> &str {
        &self.0
    }

    /// Returns whether some of the value looks like a comment or a title.
    pub(crate) fn has_comment(&self) -> bool {
        let words = Vec::from_iter(self.0.split_whitespace());
        let is_marked =
            COMMENT_MARKERS.iter().any(|it| self.0.starts_with(it) || words.contains(it));
        is_marked && words.len() > 1
            || self.0.lines().any(|it| is_ambiguous_line(it.trim(), &self.0))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// The secrets with which a node authenticates its peers. Two nodes connect if they share one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterSecrets {
    pub current: Secret,
    /// Present during a rotation.
    pub next: Option<Secret>,
}

impl ClusterSecrets {
    /// Returns the newest and the oldest secret, which are equal except during a rotation.
    pub fn to_array(&self) -> [&Secret; 2] {
        [self.next.as_ref().unwrap_or(&self.current), &self.current]
    }

    pub fn contains_secret(&self, secret: &Secret) -> bool {
        self.to_array().contains(&secret)
    }

    /// Returns the content of a file that has these secrets.
    pub fn to_file_text(&self) -> String {
        let next = self.next.as_ref().map(|next| format!("\n{}\n", next.0)).unwrap_or_default();
        let text = format!("{}\n{next}", self.current.0);
        let format_line = |line| match is_ambiguous_line(line, &text) {
            true => format!("\"{line}\"\n"),
            false => format!("{line}\n"),
        };
        text.lines().map(format_line).collect()
    }
}

/// Returns whether `line` of `text` may be a comment or a title as well as a secret.
fn is_ambiguous_line(line: &str, text: &str) -> bool {
    line.contains(char::is_whitespace) && text.trim().contains('\n')
}

impl From<Secret> for ClusterSecrets {
    fn from(current: Secret) -> Self {
        Self { current, next: None }
    }
}

/// Written `{ file = "PATH" }` or `{ env = "VARIABLE" }`.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum SecretSource {
    File(PathBuf),
    Env(String),
}

impl SecretSource {
    /// Reads the secret without surrounding whitespace. `key` names this source in the error.
    pub(crate) fn read_secret(&self, key: &str) -> Result<Secret, InvalidValue> {
        self.create_secret(key, self.read_text(key)?.trim())
    }

    /// Like [`Self::read_secret`], for a secret whose length another system decides.
    pub(crate) fn read_foreign_secret(&self, key: &str) -> Result<Secret, InvalidValue> {
        match self.read_text(key)?.trim() {
            "" => Err(InvalidValue::new(key, self, "the secret is empty")),
            value => Ok(Secret::new(value)),
        }
    }

    fn read_text(&self, key: &str) -> Result<String, InvalidValue> {
        let text = match self {
            Self::File(path) => read_text_file(path).map_err(|error| error.to_string()),
            Self::Env(name) => env::var(name).map_err(|_| "the variable is not set".to_owned()),
        };
        text.map_err(|reason| InvalidValue::new(key, self, reason))
    }

    /// Reads one or two secrets. An empty line separates them, because one secret may have several
    /// lines, as `openssl rand -base64` prints it. Beside other lines, one with a space needs double
    /// quotes. It would otherwise turn a comment into a secret that anyone can guess.
    pub(crate) fn read_cluster_secrets(&self, key: &str) -> Result<ClusterSecrets, InvalidValue> {
        let text = self.read_text(key)?;
        self.create_secret(key, text.trim())?;
        let mut lines: Vec<_> = text.lines().map(str::trim).collect();
        for (line, number) in lines.iter_mut().zip(1..).filter(|it| is_ambiguous_line(it.0, &text))
        {
            *line = line.strip_prefix('"').and_then(|it| it.strip_suffix('"')).ok_or_else(|| {
                let reason = format!(
                    "line {number} has a space, and the file takes no comments; remove that line, \
                     or put it in double quotes if the cluster needs it as a secret"
                );
                InvalidValue::new(key, self, reason)
            })?;
        }
        let paragraphs = lines.split(|line| line.is_empty()).filter(|lines| !lines.is_empty());
        let mut secrets = paragraphs.map(|lines| self.create_secret(key, &lines.join("\n")));
        match (secrets.next(), secrets.next(), secrets.next()) {
            (Some(current), next, None) => {
                Ok(ClusterSecrets { current: current?, next: next.transpose()? })
            }
            _ => Err(InvalidValue::new(key, self, "empty lines may separate at most 2 secrets")),
        }
    }

    fn create_secret(&self, key: &str, value: &str) -> Result<Secret, InvalidValue> {
        if value.len() < MIN_SECRET_LENGTH {
            let reason = format!("the secret must have at least {MIN_SECRET_LENGTH} characters");
            return Err(InvalidValue::new(key, self, reason));
        }
        Ok(Secret::new(value))
    }

    pub(crate) fn get_path(&self) -> Option<&Path> {
        match self {
            Self::File(path) => Some(path),
            Self::Env(_) => None,
        }
    }

    pub(crate) fn get_path_mut(&mut self) -> Option<&mut PathBuf> {
        match self {
            Self::File(path) => Some(path),
            Self::Env(_) => None,
        }
    }
}

impl fmt::Debug for SecretSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => write!(formatter, "{{ file = {path:?} }}"),
            Self::Env(name) => write!(formatter, "{{ env = {name:?} }}"),
        }
    }
}
