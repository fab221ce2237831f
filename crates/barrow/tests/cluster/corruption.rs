//! Corrupts files in place. `fs::write` would truncate them first, which a running node can notice.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Result;

pub fn overwrite_file(path: &Path, bytes: &[u8]) -> Result<()> {
    Ok(fs::File::options().write(true).open(path)?.write_all(bytes)?)
}

pub fn flip_bit(path: &Path, offset: usize) -> Result<()> {
    let mut bytes = fs::read(path)?;
    bytes[offset] ^= 1;
    overwrite_file(path, &bytes)
}
