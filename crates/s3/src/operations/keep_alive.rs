//! Responses to operations that can outlast a client's timeout.
//!
//! An early outcome gets its real status. Otherwise the response can be an *early 200*: whitespace
//! until the result or an `<Error>` follows, as on S3. A client that overlooks that error would take
//! the status for an acknowledgement, and delete the source of a copy or upload that has failed.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use barrow_set_client::inherit_deadline;
use barrow_types::VersionId;
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use http::Version;
use tokio::sync::SetOnce;
use tokio::task::JoinError;
use tokio::time::{sleep_until, timeout};
use tracing::Instrument;

use crate::audit::Effect;
use crate::error::{ErrorCode, Result};
use crate::protocol::versions::VERSION_HEADER;
use crate::protocol::xml::{XML_DECLARATION, XmlWriter};
use crate::request::Request;
use crate::request_count::LateFailure;
use crate::request_id::RequestId;
use crate::response::{
    KEEP_ALIVE_INTERVAL, Response, ResponseExt, create_streaming_body, create_xml_response,
    respond_with_xml,
};

/// The length to which an early 200 is padded. It exceeds the document of a copy or a Complete, plus the
/// spaces of 12 hours.
const PADDED_LENGTH: usize = 64 << 10;
/// The same for DeleteObjects, whose 1,000 keys can each take 6 KiB in XML.
const LARGE_PADDED_LENGTH: usize = 8 << 20;

/// The result of an operation. Its version ids are lost if the status has been sent already.
pub(crate) struct Document {
    pub xml: XmlWriter,
    /// By the name of their header.
    pub versions: Vec<(&'static str, Option<VersionId>)>,
}

impl From<XmlWriter> for Document {
    fn from(xml: XmlWriter) -> Self {
        Self { xml, versions: Vec::new() }
    }
}

/// Responds with the document of an operation that can outlast a client's timeout.
/// A copy passes the signal that it has started, and any other operation `None`.
pub(crate) async fn respond_with_keep_alive<F>(
    request: Request,
    copy_started: Option<Arc<SetOnce<()>>>,
    operation: impl FnOnce(Request) -> F + 'static,
) -> Result<Response>
where
    F: Future<Output = Result<Document>> + Send + 'static,
{
    let length = if copy_started.is_some() { PADDED_LENGTH } else { LARGE_PADDED_LENGTH };
    let length = request.profile.needs_early_length.then_some(length);
    let (request_id, early_status) = (request.id, wait_for_early_status(&request, copy_started));
    let outcome = audit_operation(request, operation).boxed();
    wait_for_document(outcome, request_id, early_status, length).await
}

/// Like [`respond_with_keep_alive`], but `operation` also ends, and is audited, if the client leaves.
pub(crate) async fn respond_detached<F>(
    request: Request,
    copy_started: Option<Arc<SetOnce<()>>>,
    operation: impl FnOnce(Request) -> F + 'static,
) -> Result<Response>
where
    F: Future<Output = Result<Document>> + Send + 'static,
{
    let (request_id, early_status) = (request.id, wait_for_early_status(&request, copy_started));
    let length = request.profile.needs_early_length.then_some(PADDED_LENGTH);
    let guard = request.client_left.clone().drop_guard();
    let task = request.service.tasks.clone().spawn(audit_operation(request, operation));
    let convert_error = |error: JoinError| ErrorCode::InternalError.with_message(error.to_string());
    let outcome = task.map(move |result| result.map_err(convert_error)?);
    let response = wait_for_document(outcome.boxed(), request_id, early_status, length).await?;
    Ok(response.hold_until_sent(guard))
}

/// Returns a future that is ready once `request` needs an early 200, and its client can take one.
fn wait_for_early_status(
    request: &Request,
    copy_started: Option<Arc<SetOnce<()>>>,
) -> impl Future<Output = ()> + use<> {
    // HTTP/1.0 has no chunked encoding, so a response that a crash truncates would look complete.
    let detects_late_errors =
        request.head.version > Version::HTTP_10 && request.profile.detects_late_errors;
    let delay = sleep_until(request.arrival + request.profile.early_status_delay);
    async move {
        match copy_started {
            _ if !detects_late_errors => pending().await,
            Some(started) => *started.wait().await,
            None => {}
        }
        delay.await;
    }
}

/// With `padded_length`, an early 200 has that `Content-Length`, and spaces follow its document.
async fn wait_for_document(
    mut outcome: BoxFuture<'static, Result<Document>>,
    request_id: RequestId,
    early_status: impl Future<Output = ()>,
    padded_length: Option<usize>,
) -> Result<Response> {
    if let Either::Left((result, _)) = select(&mut outcome, pin!(early_status)).await {
        let Document { xml, versions } = result?;
        let mut response = respond_with_xml(xml);
        versions.into_iter().for_each(|(name, id)| response.set_optional_header(name, id));
        return Ok(response);
    }
    let failure = LateFailure::default();
    let extension = failure.clone();
    let outcome = outcome.inspect_err(move |error| failure.record_error(error));
    let remainder =
        stream::unfold(Some((outcome, XML_DECLARATION.len())), move |state| async move {
            let (mut outcome, sent_length) = state?;
            let Ok(result) = timeout(KEEP_ALIVE_INTERVAL, &mut outcome).await else {
                return Some((" ".to_owned(), Some((outcome, sent_length + 1))));
            };
            let document = result.map(|document| document.xml).unwrap_or_else(|mut error| {
                tracing::warn!(%request_id, %error, "failed after status 200 was sent");
                // Without its status, the CRT client and the Rust SDK do not retry this code.
                if error.code == ErrorCode::ServiceUnavailable {
                    error.code = ErrorCode::SlowDown;
                }
                error.to_document(request_id)
            });
            let text = document.finish();
            let space_count = padded_length.unwrap_or(0).saturating_sub(sent_length + text.len());
            Some((text + &" ".repeat(space_count), None))
        });
    // XML parsers refuse whitespace before the declaration.
    let chunks = stream::iter([XML_DECLARATION.to_owned()]).chain(remainder);
    let mut response =
        create_xml_response(create_streaming_body(chunks.map(|text| Ok(text.into()))));
    response.set_optional_header("content-length", padded_length);
    response.extensions_mut().insert(extension);
    Ok(response)
}

/// Records the result of `operation`, which the status of the response may not show.
fn audit_operation<F, O>(
    request: Request,
    operation: O,
) -> impl Future<Output = Result<Document>> + use<F, O>
where
    F: Future<Output = Result<Document>>,
    O: FnOnce(Request) -> F,
{
    let audit = request.audit.clone();
    audit.lock_fields().ignores_response = true;
    let (gateway, key_id) = (request.get_gateway().clone(), request.access_key.id.clone());
    let operation = gateway.run_as_signer(Some(&key_id), operation(request));
    inherit_deadline(operation).in_current_span().inspect(move |result| {
        audit.record_outcome(result.as_ref().map(|Document { versions, .. }| {
            let version = versions.iter().find(|(name, _)| *name == VERSION_HEADER);
            let version_id = version.and_then(|(_, id)| Some(id.as_ref()?.to_string()));
            Effect { version_id, is_delete_marker: false }
        }));
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use http_body_util::BodyExt;
    use metrics_exporter_prometheus::PrometheusBuilder;

    use super::*;
    use crate::protocol::client::EARLY_STATUS_DELAY;
    use crate::request_count::count_request;

    /// Returns the response body of an operation that ends `delay_ms` after its request arrived.
    async fn run_operation(delay_ms: u64, result: Result<XmlWriter>) -> Result<String> {
        let outcome = tokio::time::sleep(Duration::from_millis(delay_ms))
            .map(|()| result.map(Into::into))
            .boxed();
        let early_status = tokio::time::sleep(EARLY_STATUS_DELAY);
        let response =
            wait_for_document(outcome, RequestId::generate(), early_status, None).await?;
        Ok(String::from_utf8(response.collect().await?.to_bytes().into()).unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn late_result_follows_the_declaration_and_a_space_per_second() {
        let body = run_operation(28_500, Ok(XmlWriter::without_namespace("Result"))).await;
        assert_eq!(body.unwrap(), format!("{XML_DECLARATION}   <Result></Result>"));
    }

    #[tokio::test(start_paused = true)]
    async fn late_error_has_a_retried_code_and_is_counted_with_its_own_status() {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let error = ErrorCode::ServiceUnavailable.with_message("");
        let outcome = tokio::time::sleep(2 * EARLY_STATUS_DELAY).map(|()| Err(error)).boxed();
        let early_status = tokio::time::sleep(EARLY_STATUS_DELAY);
        let response =
            wait_for_document(outcome, RequestId::generate(), early_status, None).await.unwrap();
        assert_eq!(response.status(), 200);
        let body = count_request("CopyObject", response).collect().await.unwrap().to_bytes();
        assert!(str::from_utf8(&body).unwrap().contains("<Code>SlowDown<"), "{body:?}");
        let text = recorder.handle().render();
        assert!(text.contains(r#"status="503"} 1"#) && !text.contains("200"), "{text}");
    }

    #[tokio::test(start_paused = true)]
    async fn early_error_keeps_its_status_and_late_error_is_in_the_body() {
        let create_error = || Err(ErrorCode::InvalidPart.with_message(""));
        let error = run_operation(24_000, create_error()).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidPart);
        let body = run_operation(26_500, create_error()).await.unwrap();
        assert!(
            body.starts_with(&format!("{XML_DECLARATION} <Error><Code>InvalidPart<")),
            "{body}"
        );
    }
}
