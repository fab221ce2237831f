//! Header values as text.

use http::{HeaderMap, HeaderName, HeaderValue};

use crate::error::{Result, S3Error};

pub trait HeaderMapExt {
    /// Returns the first value of the header `name`. Fails if it is not UTF-8.
    fn get_text(&self, name: &str) -> Result<Option<&str>>;

    /// Returns all values of the header `name`, separated by commas.
    fn join_values(&self, name: &str) -> Vec<u8>;
}

impl HeaderMapExt for HeaderMap {
    fn get_text(&self, name: &str) -> Result<Option<&str>> {
        let Some(value) = self.get(name).map(|value| value.as_bytes()) else { return Ok(None) };
        let create_error = |_| S3Error::from_invalid_value(name, &String::from_utf8_lossy(value));
        str::from_utf8(value).map(Some).map_err(create_error)
    }

    fn join_values(&self, name: &str) -> Vec<u8> {
        self.get_all(name).iter().map(HeaderValue::as_bytes).collect::<Vec<_>>().join(&b',')
    }
}

/// Makes a header from a client's text. Fails if that contains a control character.
pub fn create_header(name: &str, value: &[u8]) -> Result<(HeaderName, HeaderValue)> {
    let header = HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok());
    header.ok_or_else(|| S3Error::from_invalid_value(name, &String::from_utf8_lossy(value)))
}
