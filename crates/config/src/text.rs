//! Reads the text files that people edit.

use std::path::Path;
use std::{fs, io};

/// Reads UTF-8, or the encoding that a byte order mark names, as Windows tools write them.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        (text, ..) => {
            let line_number =
                text.lines().take_while(|line| !line.contains('\u{fffd}')).count() + 1;
            let message = format!("line {line_number} is not valid UTF-8; save the file as UTF-8");
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
    }
}
