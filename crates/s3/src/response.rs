//! Builds responses.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::StatusCode;
use http::header::{CONTENT_TYPE, IntoHeaderName, RETRY_AFTER};
use http_body::Frame;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use tokio::time::sleep;

use crate::error::{Result, S3Error};
use crate::protocol::checksum::{ChecksumFields, TYPE_HEADER, get_names, get_type_name};
use crate::protocol::xml::{XML_DECLARATION, XmlWriter};
use crate::request_id::RequestId;

/// The Rust SDK abandons a response that stalls for 6 s.
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// An error in a body breaks the connection.
pub type ResponseBody = UnsyncBoxBody<Bytes, S3Error>;
pub type Response = http::Response<ResponseBody>;

pub trait ResponseExt {
    /// `value` must come from the server, since a control character in it is a bug.
    fn set_header(&mut self, name: impl IntoHeaderName, value: impl Display);

    fn set_optional_header(&mut self, name: impl IntoHeaderName, value: Option<impl Display>) {
        if let Some(value) = value {
            self.set_header(name, value);
        }
    }

    /// Drops `guard` when the body has been sent or the connection has closed.
    fn hold_until_sent(self, guard: impl Send + 'static) -> Self;
}

impl ResponseExt for Response {
    fn set_header(&mut self, name: impl IntoHeaderName, value: impl Display) {
        let value = value.to_string().try_into().expect("the value has no control character");
        self.headers_mut().insert(name, value);
    }

    fn hold_until_sent(self, guard: impl Send + 'static) -> Self {
        let own_guard = move |error| {
            let _ = &guard;
            error
        };
        self.map(|body| body.map_err(own_guard).boxed_unsync())
    }
}

pub fn create_body(content: impl Into<Bytes>) -> ResponseBody {
    Full::new(content.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(crate) fn create_streaming_body(
    chunks: impl Stream<Item = Result<Bytes>> + Send + 'static,
) -> ResponseBody {
    StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync()
}

pub(crate) fn respond_with_status(status: StatusCode) -> Response {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

pub(crate) fn respond_with_xml(document: XmlWriter) -> Response {
    create_xml_response(create_body(XML_DECLARATION.to_owned() + &document.finish()))
}

pub fn create_xml_response(body: ResponseBody) -> Response {
    let mut response = Response::new(body);
    response.set_header(CONTENT_TYPE, "application/xml");
    response
}

impl S3Error {
    pub fn add_elements(&self, xml: &mut XmlWriter) {
        xml.add_element("Code", self.code);
        xml.add_element("Message", &self.message);
        self.details.iter().for_each(|(name, text)| xml.add_element(name, text));
    }

    pub(crate) fn to_document(&self, request_id: RequestId) -> XmlWriter {
        let mut xml = XmlWriter::without_namespace("Error");
        self.add_elements(&mut xml);
        xml.add_element("RequestId", request_id);
        xml
    }

    pub(crate) fn into_response(self, request_id: RequestId) -> Response {
        let mut response = respond_with_xml(self.to_document(request_id));
        *response.status_mut() = self.get_status();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            // Some clients honour one, in seconds, and some the other, in milliseconds.
            response.set_header(RETRY_AFTER, 1);
            response.set_header("x-amz-retry-after", 1000);
        }
        self.headers.into_iter().for_each(|(name, value)| response.set_header(name, value));
        match self.response_end {
            Some(end) => response.map(|body| append_whitespace_until(body, end)),
            None => response,
        }
    }
}

fn append_whitespace_until(
    body: ResponseBody,
    end: impl Future<Output = ()> + Send + 'static,
) -> ResponseBody {
    let whitespace = stream::unfold((), |()| async {
        sleep(KEEP_ALIVE_INTERVAL).await;
        Some((Ok(Bytes::from(" ".repeat(16))), ()))
    });
    create_streaming_body(body.into_data_stream().chain(whitespace.take_until(end)))
}

impl ChecksumFields {
    pub fn add_headers(self, response: &mut Response) {
        if let Some((algorithm, text)) = self.value {
            response.set_header(get_names(algorithm).header, text);
        }
        if let Some(checksum_type) = self.checksum_type {
            response.set_header(TYPE_HEADER, get_type_name(checksum_type));
        }
    }
}
