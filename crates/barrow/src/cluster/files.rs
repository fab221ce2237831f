//! Writes the files of a cluster.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use barrow_config::{Secret, read_text_file};
use rand::distr::{Alphanumeric, SampleString};

use super::document::{ADMIN_SECRET_PATH, CLUSTER_SECRET_PATH};

pub const CONFIG_FILE_NAME: &str = "cluster.toml";
/// As long as an AWS secret key, which gives 238 bits.
const SECRET_LENGTH: usize = 40;

#[derive(Clone, Copy)]
pub enum FileMode {
    Public = 0o644,
    Secret = 0o600,
}

/// Replaces the file at `path` atomically, and creates its directory if necessary.
pub fn write_file(path: &Path, contents: &str, mode: FileMode) -> Result<()> {
    let write_contents = || -> Result<()> {
        let directory = path.parent().context("the path names no file")?;
        fs::create_dir_all(directory)?;
        let permissions = Permissions::from_mode(mode as u32);
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(fs::File::open(directory.join("."))?.sync_all()?)
    };
    write_contents().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes new secrets at the paths that a generated configuration in `directory` names.
pub fn write_secrets(directory: &Path) -> Result<()> {
    [CLUSTER_SECRET_PATH, ADMIN_SECRET_PATH].into_iter().try_for_each(|path| {
        let text = format!("{}\n", generate_secret().expose_value());
        write_file(&directory.join(path), &text, FileMode::Secret)
    })
}

pub fn generate_secret() -> Secret {
    Secret::new(Alphanumeric.sample_string(&mut rand::rng(), SECRET_LENGTH))
}

/// Returns whether [`generate_secret`] can have returned `secret`.
pub fn has_generated_form(secret: &Secret) -> bool {
    let value = secret.expose_value();
    value.len() == SECRET_LENGTH && value.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

pub fn read_file(path: &Path) -> Result<String> {
    read_text_file(path).with_context(|| format!("cannot read {}", path.display()))
}
