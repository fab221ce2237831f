//! Requests that a node sends for itself: a body that it reads meanwhile, and a message that is not S3.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use http::header::HOST;

use crate::body::{BodySignals, build_streaming_body};
use crate::signing::sign_request;
use crate::{Client, PayloadMode, Request, Response, Result, StreamingResponse};

impl Client {
    /// Sends `request` once, with the `length` bytes of `chunks` as its unsigned body. A status other
    /// than 2xx is an error.
    pub async fn send_stream(
        &self,
        request: Request,
        length: u64,
        chunks: BoxStream<'static, io::Result<Bytes>>,
    ) -> Result<Response> {
        let request =
            request.with_header("content-length", length).with_payload_mode(PayloadMode::Unsigned);
        let (pool, signals) = (self.select_pool(&[]), Arc::<BodySignals>::default());
        let continue_timeout = request.expects_continue.then_some(self.options.continue_timeout);
        let message =
            sign_request(&request, &pool.endpoint, &self.options, self.read_clock()).await?;
        let message =
            message.map(|_| build_streaming_body(chunks, continue_timeout, signals.clone()));
        self.send_message(pool, message, signals).await?.check_status().await?.read_to_end().await
    }

    /// Sends `message`, whose URI is only a path and query, once and without a signature. It returns
    /// at the response's headers, whatever its status.
    pub async fn send_unsigned(
        &self,
        message: http::request::Builder,
        body: Bytes,
    ) -> Result<StreamingResponse> {
        let (pool, signals) = (self.select_pool(&[]), Arc::<BodySignals>::default());
        let message = message.header(HOST, pool.endpoint.authority.as_str());
        let message = message.header("content-length", body.len());
        let body = build_streaming_body(stream::iter([Ok(body)]).boxed(), None, signals.clone());
        self.send_message(pool, message.body(body)?, signals).await
    }
}
