//! Header values as text.

use http::HeaderMap;

use crate::error::{Result, S3Error};

pub trait HeaderMapExt {
    /// Returns the first value of the header `name`. Fails if it is not UTF-8.
    fn get_text(&self, name: &str) -> Result<Option<&str>>;
}

impl HeaderMapExt for HeaderMap {
    fn get_text(&self, name: &str) -> Result<Option<&str>> {
        let Some(value) = self.get(name).map(|value| value.as_bytes()) else { return Ok(None) };
        let create_error = |_| S3Error::from_invalid_value(name, &String::from_utf8_lossy(value));
        str::from_utf8(value).map(Some).map_err(create_error)
    }
}
