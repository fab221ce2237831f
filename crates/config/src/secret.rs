//! Secrets, which the configuration file refers to but never contains.

use std::path::PathBuf;
use std::{env, fmt, fs};

use serde::Deserialize;

use crate::error::InvalidValue;

const MIN_SECRET_LENGTH: usize = 16;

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
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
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
        let text = match self {
            Self::File(path) => fs::read_to_string(path).map_err(|error| error.to_string()),
            Self::Env(name) => env::var(name).map_err(|_| "the variable is not set".to_owned()),
        };
        let text = text.map_err(|reason| InvalidValue::new(key, self, reason))?;
        if text.trim().len() < MIN_SECRET_LENGTH {
            let reason = format!("the secret must have at least {MIN_SECRET_LENGTH} characters");
            return Err(InvalidValue::new(key, self, reason));
        }
        Ok(Secret::new(text.trim()))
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
