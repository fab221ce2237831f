//! The CORS rules of a bucket: their document, and the headers that they grant to a request.

use barrow_protocol::records::CorsRule;
use http::header::{
    ACCESS_CONTROL_ALLOW_CREDENTIALS, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS,
    ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE,
    ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_REQUEST_METHOD, ORIGIN,
};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue};

use super::document::{Element, Field, parse_document};
use super::headers::HeaderMapExt;
use super::values::split_list;
use super::xml::{XmlWriter, is_representable};
use crate::error::{ErrorCode, Result};

const MAX_DOCUMENT_SIZE: usize = 64 << 10;
const MAX_RULE_COUNT: usize = 100;
const MAX_ID_LENGTH: usize = 255;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

pub fn parse_rules(document: &[u8]) -> Result<Vec<CorsRule>> {
    if document.len() > MAX_DOCUMENT_SIZE {
        let size = document.len();
        let message =
            format!("The document has {size} bytes, but the limit is {MAX_DOCUMENT_SIZE}.");
        return Err(ErrorCode::MaxMessageLengthExceeded.with_message(message));
    }
    let root = parse_document(document)?;
    let [rules] = root.split_fields(["CORSRule"])?;
    rules.check_count(MAX_RULE_COUNT)?.iter().map(parse_rule).collect()
}

fn parse_rule(element: &Element) -> Result<CorsRule> {
    let [id, origins, methods, headers, exposed_headers, max_age] = element.split_fields([
        "ID",
        "AllowedOrigin",
        "AllowedMethod",
        "AllowedHeader",
        "ExposeHeader",
        "MaxAgeSeconds",
    ])?;
    origins.check_count(MAX_DOCUMENT_SIZE)?;
    methods.check_count(MAX_DOCUMENT_SIZE)?;
    let id = id.find_text()?;
    if id.is_some_and(|id| id.chars().count() > MAX_ID_LENGTH || !is_representable(id)) {
        let message = format!("A rule ID must have at most {MAX_ID_LENGTH} printable characters.");
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    let count_wildcards = |text: &str| text.matches('*').count();
    let is_name = |text: &str| HeaderName::try_from(text).is_ok();
    Ok(CorsRule {
        id: id.map(str::to_owned),
        allowed_origins: collect_values(origins, "an origin with at most one *", |text| {
            count_wildcards(text) <= 1 && !text.is_empty() && is_representable(text)
        })?,
        allowed_methods: collect_values(methods, &METHODS.join(" or "), |text| {
            METHODS.contains(&text)
        })?,
        allowed_headers: collect_values(headers, "a header name with at most one *", |text| {
            count_wildcards(text) <= 1 && is_name(text)
        })?,
        exposed_headers: collect_values(exposed_headers, "a header name without *", |text| {
            count_wildcards(text) == 0 && is_name(text)
        })?,
        max_age_seconds: max_age.find_number()?,
    })
}

fn collect_values(
    field: Field,
    expected: &str,
    is_valid: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let parse_value = |element: &Element| match element.get_text()?.trim_ascii() {
        text if is_valid(text) => Ok(text.to_owned()),
        text => Err(ErrorCode::InvalidRequest
            .with_message(format!("{} is {text:?}, but must be {expected}.", field.name))),
    };
    field.iter().map(parse_value).collect()
}

pub fn format_rules(rules: &[CorsRule]) -> XmlWriter {
    let mut xml = XmlWriter::new("CORSConfiguration");
    for rule in rules {
        xml.add_parent("CORSRule", |xml| {
            xml.add_optional("ID", rule.id.as_ref());
            for (name, values) in [
                ("AllowedOrigin", &rule.allowed_origins),
                ("AllowedMethod", &rule.allowed_methods),
                ("AllowedHeader", &rule.allowed_headers),
                ("ExposeHeader", &rule.exposed_headers),
            ] {
                values.iter().for_each(|value| xml.add_element(name, value));
            }
            xml.add_optional("MaxAgeSeconds", rule.max_age_seconds);
        });
    }
    xml
}

/// What a browser asks for, in a preflight or in the request itself.
#[derive(Debug)]
pub struct CorsRequest {
    pub origin: String,
    pub method: String,
    /// A comma-separated list in lower case. Only a preflight has one.
    pub header_names: String,
}

impl CorsRequest {
    /// Returns `None` if the request has no valid `Origin`.
    pub fn parse(Parts { headers, method, .. }: &Parts) -> Option<Self> {
        let get_text = |name| headers.get(name)?.to_str().ok().filter(|text| !text.is_empty());
        let origin = get_text(ORIGIN)?.to_owned();
        let names = headers.join_values(ACCESS_CONTROL_REQUEST_HEADERS.as_str());
        let names = String::from_utf8_lossy(&names).to_ascii_lowercase();
        Some(Self {
            origin,
            method: get_text(ACCESS_CONTROL_REQUEST_METHOD).unwrap_or(method.as_str()).to_owned(),
            header_names: Vec::from_iter(split_list(&names)).join(", "),
        })
    }

    /// Returns the response headers of the first of `rules` that allows this request.
    pub fn evaluate_rules(&self, rules: &[CorsRule]) -> Option<HeaderMap> {
        let rule = rules.iter().find(|rule| {
            matches_any(&rule.allowed_origins, &self.origin)
                && rule.allowed_methods.contains(&self.method)
                && split_list(&self.header_names)
                    .all(|name| matches_any(&rule.allowed_headers, name))
        })?;
        // A browser sends no credentials to a resource that every origin may read.
        let is_public = rule.allowed_origins.iter().any(|origin| origin == "*");
        let (origin, credentials) = if is_public { ("*", "") } else { (&*self.origin, "true") };
        let max_age = rule.max_age_seconds.map(|seconds| seconds.to_string());
        let headers = [
            (ACCESS_CONTROL_ALLOW_ORIGIN, origin.to_owned()),
            (ACCESS_CONTROL_ALLOW_CREDENTIALS, credentials.to_owned()),
            (ACCESS_CONTROL_ALLOW_METHODS, rule.allowed_methods.join(", ")),
            (ACCESS_CONTROL_ALLOW_HEADERS, self.header_names.clone()),
            (ACCESS_CONTROL_EXPOSE_HEADERS, rule.exposed_headers.join(", ")),
            (ACCESS_CONTROL_MAX_AGE, max_age.unwrap_or_default()),
        ];
        let headers = headers.into_iter().filter(|(_, value)| !value.is_empty());
        headers.map(|(name, value)| Some((name, HeaderValue::try_from(value).ok()?))).collect()
    }
}

/// Compares in any case. A pattern may have one `*`, which stands for any text.
fn matches_any(patterns: &[String], text: &str) -> bool {
    let text = text.as_bytes();
    patterns.iter().any(|pattern| match pattern.split_once('*') {
        None => text.eq_ignore_ascii_case(pattern.as_bytes()),
        Some((prefix, suffix)) => {
            text.len() >= prefix.len() + suffix.len()
                && text[..prefix.len()].eq_ignore_ascii_case(prefix.as_bytes())
                && text[text.len() - suffix.len()..].eq_ignore_ascii_case(suffix.as_bytes())
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_elements(elements: &str) -> Result<Vec<CorsRule>> {
        let document =
            format!("<CORSConfiguration><CORSRule>{elements}</CORSRule></CORSConfiguration>");
        parse_rules(document.as_bytes())
    }

    #[test]
    fn wildcard_matches_only_between_its_prefix_and_suffix() {
        for (pattern, origin, expected) in [
            ("https://*.studio.test", "https://Review.Studio.test", true),
            ("https://*.studio.test", "https://studio.test", false),
            ("https://*.studio.test", "https://a.studio.test.other.test", false),
            ("https://studio.test", "https://studio.test:8443", false),
            ("ab*ba", "aba", false),
            ("*", "null", true),
        ] {
            assert_eq!(matches_any(&[pattern.into()], origin), expected, "{pattern} {origin}");
        }
    }

    #[test]
    fn invalid_rule_is_refused() {
        use ErrorCode::*;
        let valid = "<AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>";
        assert_eq!(parse_elements(&valid.repeat(2)).unwrap()[0].allowed_methods, ["GET", "GET"]);
        assert_eq!(parse_elements("<ID>a</ID>").unwrap_err().code, MalformedXML);
        for (element, expected) in [
            ("<AllowedMethod>PATCH</AllowedMethod>", InvalidRequest),
            ("<AllowedOrigin>*.*</AllowedOrigin>", InvalidRequest),
            ("<AllowedHeader>a&#10;b</AllowedHeader>", InvalidRequest),
            ("<ExposeHeader>*</ExposeHeader>", InvalidRequest),
            ("<MaxAgeSeconds>-1</MaxAgeSeconds>", MalformedXML),
            (&format!("<ID>{}</ID>", "a".repeat(256)), InvalidArgument),
            (&format!("</CORSRule><CORSRule>{valid}").repeat(MAX_RULE_COUNT), MalformedXML),
            (&" ".repeat(MAX_DOCUMENT_SIZE), MaxMessageLengthExceeded),
        ] {
            let error = parse_elements(&format!("{valid}{element}")).unwrap_err();
            assert_eq!(error.code, expected, "{element:.100}");
        }
    }
}
