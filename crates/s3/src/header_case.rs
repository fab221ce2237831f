//! Spells the names of response headers as Amazon S3 does, for clients that compare them by case.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{LazyLock, OnceLock};

use futures::FutureExt;
use http::{Extensions, Request};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;

use crate::response::Response;

/// Every other name is in lower case on Amazon S3 too. Those of user metadata must stay so.
const SPELLINGS: &str = "GET / HTTP/1.1\r\n\
    Accept-Ranges:\r\nCache-Control:\r\nConnection:\r\nContent-Disposition:\r\nContent-Encoding:\r\n\
    Content-Language:\r\nContent-Length: 0\r\nContent-Range:\r\nContent-Type:\r\nDate:\r\nETag:\r\n\
    Expires:\r\nLast-Modified:\r\nLocation:\r\nServer:\r\nTransfer-Encoding: chunked\r\n\r\n";

/// hyper takes the spellings from an extension of a private type, which only its parser creates.
static CASE_EXTENSIONS: LazyLock<Extensions> = LazyLock::new(|| {
    let extensions = OnceLock::new();
    let handler = service_fn(|request: Request<_>| {
        extensions.get_or_init(|| request.extensions().clone());
        pending::<Result<Response, Infallible>>()
    });
    let stream = TokioIo::new(tokio::io::join(SPELLINGS.as_bytes(), Vec::new()));
    let mut builder = http1::Builder::new();
    builder.preserve_header_case(true).header_read_timeout(None);
    drop(builder.serve_connection(stream, handler).now_or_never());
    extensions.into_inner().unwrap_or_default()
});

pub(crate) fn capitalize_header_names(response: &mut Response) {
    response.extensions_mut().extend(CASE_EXTENSIONS.clone());
}
