//! The canonical form of a request, which is what gets signed.

use http::{HeaderMap, Method};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use sha2::{Digest, Sha256};

const COMPONENT_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const PATH_ESCAPES: &AsciiSet = &COMPONENT_ESCAPES.remove(b'/');

/// Percent-encodes every byte other than the unreserved characters of RFC 3986.
pub fn encode_component(component: impl AsRef<[u8]>) -> String {
    percent_encode(component.as_ref(), COMPONENT_ESCAPES).collect()
}

/// Like [`encode_component`], but keeps slashes. S3 paths are never normalized.
pub fn encode_path(path: impl AsRef<[u8]>) -> String {
    percent_encode(path.as_ref(), PATH_ESCAPES).collect()
}

/// Splits a query string into decoded names and values. A `+` decodes to a space.
pub fn decode_query(query: &str) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let decode = |text: &str| percent_decode_str(&text.replace('+', " ")).collect();
    query.split('&').filter(|pair| !pair.is_empty()).map(move |pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        (decode(name), decode(value))
    })
}

/// The signed parts of a request.
pub struct CanonicalRequest<'a> {
    pub method: &'a Method,
    /// As sent, in any valid percent-encoding.
    pub path: &'a str,
    /// As sent, without the `?`. An `X-Amz-Signature` parameter is ignored.
    pub query: &'a str,
    pub headers: &'a HeaderMap,
    /// Sorted lower-case header names, separated by semicolons.
    pub signed_headers: &'a str,
    /// The value of `x-amz-content-sha256`.
    pub payload_hash: &'a str,
}

impl CanonicalRequest<'_> {
    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let path = encode_path(percent_decode_str(self.path).collect::<Vec<u8>>());
        let mut text =
            format!("{}\n{path}\n{}\n", self.method, canonicalize_query(self.query)).into_bytes();
        for name in self.signed_headers.split(';') {
            append_header(&mut text, name, self.headers);
        }
        text.extend(format!("\n{}\n{}", self.signed_headers, self.payload_hash).bytes());
        Sha256::digest(text).into()
    }
}

fn canonicalize_query(query: &str) -> String {
    let mut parameters: Vec<_> = decode_query(query)
        .filter(|(name, _)| name != b"X-Amz-Signature")
        .map(|(name, value)| [encode_component(name), encode_component(value)])
        .collect();
    parameters.sort_unstable();
    parameters.iter().map(|parameter| parameter.join("=")).collect::<Vec<_>>().join("&")
}

/// Appends `name:values`, with values joined by commas and runs of whitespace collapsed.
fn append_header(text: &mut Vec<u8>, name: &str, headers: &HeaderMap) {
    text.extend(name.bytes());
    text.push(b':');
    for (value_index, value) in headers.get_all(name).iter().enumerate() {
        if value_index > 0 {
            text.push(b',');
        }
        let words = value.as_bytes().split(u8::is_ascii_whitespace);
        for (word_index, word) in words.filter(|word| !word.is_empty()).enumerate() {
            if word_index > 0 {
                text.push(b' ');
            }
            text.extend(word);
        }
    }
    text.push(b'\n');
}
