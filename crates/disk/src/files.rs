//! Small blocking helpers on top of a [`FileSystem`].

use std::io::{self, ErrorKind};

use crate::error::is_out_of_space;
use crate::format::LABEL_FILE;
use crate::{FileSystem, OpenMode};

/// Far above the size of a manifest or a label. It bounds the memory that a damaged one takes.
pub const MAX_RECORD_FILE_SIZE: u64 = 16 << 20;

pub fn read_record_file(file_system: &dyn FileSystem, path: &str) -> io::Result<Vec<u8>> {
    let file = file_system.open_file(path, OpenMode::Read)?;
    let mut contents = vec![0; file.get_size()?.min(MAX_RECORD_FILE_SIZE) as usize];
    file.read_exact_at(&mut contents, 0)?;
    Ok(contents)
}

/// Converts an error of `kind` to `None`.
pub fn ignore_error<T>(kind: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

pub fn remove_if_present(file_system: &dyn FileSystem, path: &str) -> io::Result<()> {
    ignore_error(ErrorKind::NotFound, file_system.remove_file(path)).map(drop)
}

/// Removes an empty directory or a file, if it is present.
pub fn remove_entry(file_system: &dyn FileSystem, path: &str) -> io::Result<()> {
    match file_system.remove_directory(path) {
        Err(error) if error.kind() == ErrorKind::NotADirectory => {
            remove_if_present(file_system, path)
        }
        result => ignore_error(ErrorKind::NotFound, result).map(drop),
    }
}

/// Returns the paths of the entries of `directory`, or none if it is missing or a file.
pub fn list_paths(file_system: &dyn FileSystem, directory: &str) -> io::Result<Vec<String>> {
    let names = match file_system.list_directory(directory) {
        Err(error) if error.kind() == ErrorKind::NotADirectory => None,
        result => ignore_error(ErrorKind::NotFound, result)?,
    };
    Ok(names.iter().flatten().map(|name| format!("{directory}/{name}")).collect())
}

pub fn create_if_missing(file_system: &dyn FileSystem, directory: &str) -> io::Result<()> {
    ignore_error(ErrorKind::AlreadyExists, file_system.create_directory(directory)).map(drop)
}

/// Creates a file of which only the name matters. `name` must not exist yet.
/// XFS needs free blocks for an empty file, but none for a link to the label.
pub fn create_name_file(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    match file_system.open_file(name, OpenMode::Create) {
        Err(error) if is_out_of_space(&error) => {
            file_system.link_file(LABEL_FILE, name).or(Err(error))
        }
        result => result.map(drop),
    }
}
