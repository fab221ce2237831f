//! Forms that headers, query parameters and documents share.

use crate::error::{Result, S3Error};

/// Accepts the booleans of XML Schema, in any case.
pub fn parse_boolean(text: &str) -> Option<bool> {
    find_keyword(text, &[("true", true), ("1", true), ("false", false), ("0", false)])
}

/// Parses `text`, the value of the parameter or header `name`. It is false if absent or empty.
pub fn parse_flag(name: &str, text: Option<&str>) -> Result<bool> {
    let Some(text) = text.filter(|text| !text.is_empty()) else { return Ok(false) };
    parse_boolean(text).ok_or_else(|| S3Error::from_invalid_value(name, text))
}

/// Like [`parse_flag`], for a value that is one of `keywords` in any case.
pub fn parse_keyword<T: Copy>(
    name: &str,
    text: Option<&str>,
    keywords: &[(&str, T)],
) -> Result<Option<T>> {
    let parse =
        |text| find_keyword(text, keywords).ok_or_else(|| S3Error::from_invalid_value(name, text));
    text.filter(|text| !text.is_empty()).map(parse).transpose()
}

fn find_keyword<T: Copy>(text: &str, keywords: &[(&str, T)]) -> Option<T> {
    keywords.iter().find(|(keyword, _)| keyword.eq_ignore_ascii_case(text)).map(|(_, value)| *value)
}

/// Returns the non-empty elements of a list (RFC 9110, section 5.6.1). A comma within quotes does
/// not end an element.
pub fn split_list(text: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    let is_separator = move |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    };
    text.split(is_separator).map(str::trim_ascii).filter(|element| !element.is_empty())
}
