//! Keeps each event on one line, whatever text a client has put into it.
//!
//! By default the node's log and the audit log share a stream, so a further line could be a forged
//! audit record.

use std::fmt::{self, Write};

use tracing_subscriber::field::RecordFields;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

/// Of an event's or a span's fields. The systemd journal splits a line at 48 KiB.
const MAX_FIELDS_LENGTH: usize = 16 << 10;

/// Appends `text` to `output`, with JSON escapes for what terminals and line splitters act on.
pub fn append_escaped_text(output: &mut String, text: &str) {
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') {
            _ = write!(output, "\\u{:04x}", u32::from(character));
        } else {
            output.push(character);
        }
    }
}

/// Formats the fields of the text log.
pub struct EscapedFields;

impl<'writer> FormatFields<'writer> for EscapedFields {
    fn format_fields<R: RecordFields>(
        &self,
        mut writer: Writer<'writer>,
        fields: R,
    ) -> fmt::Result {
        let (mut text, mut escaped_text) = (String::new(), String::new());
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        append_escaped_text(&mut escaped_text, &text);
        let length = escaped_text.floor_char_boundary(MAX_FIELDS_LENGTH);
        let ellipsis = if length < escaped_text.len() { "[...]" } else { "" };
        write!(writer, "{}{ellipsis}", &escaped_text[..length])
    }
}
