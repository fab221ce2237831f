//! DeleteObject and DeleteObjects.

use barrow_protocol::records::{DeleteRequest, WriteConditions};
use barrow_types::ObjectKey;
use futures::{StreamExt, stream};
use http::StatusCode;
use serde::Deserialize;

use super::put::authorize_conditions;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::conditions::{parse_etag_pattern, parse_write_conditions};
use crate::protocol::invocation::compute_invocation_id;
use crate::protocol::target::check_key_length;
use crate::protocol::xml::{XmlWriter, parse_document};
use crate::request::Request;
use crate::response::{Response, respond_with_keep_alive, respond_with_status};
use crate::routing::check_version_id;

const MAX_KEY_COUNT: usize = 1000;
/// Deletions that run at once share the disks' database commits.
const CONCURRENT_DELETIONS: usize = 32;

#[derive(Deserialize)]
struct Delete {
    #[serde(default, rename = "Object")]
    objects: Vec<ObjectElement>,
    #[serde(default, rename = "Quiet")]
    is_quiet: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectElement {
    key: String,
    version_id: Option<String>,
    #[serde(rename = "ETag")]
    etag: Option<String>,
    size: Option<String>,
    last_modified_time: Option<String>,
}

pub async fn delete_object(request: &Request) -> Result<Response> {
    let conditions = parse_write_conditions(&request.head.headers)?;
    delete_key(request, &request.target, &conditions).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

pub async fn delete_objects(request: Request, payload: Payload) -> Result<Response> {
    let Delete { objects, is_quiet } = parse_document(&payload.read_document(&request).await?)?;
    if !(1..=MAX_KEY_COUNT).contains(&objects.len()) {
        let message = format!("{} keys are listed, not 1 to {MAX_KEY_COUNT}.", objects.len());
        return Err(ErrorCode::MalformedXML.with_message(message));
    }
    respond_with_keep_alive(request, |request| async move {
        let request = &request;
        request.get_gateway().get_bucket(&request.target.bucket).await?;
        let mut outcomes = stream::iter(objects)
            .map(|object| async move { (delete_listed_object(request, &object).await, object) })
            .buffered(CONCURRENT_DELETIONS);
        let mut xml = XmlWriter::new("DeleteResult");
        while let Some((result, object)) = outcomes.next().await {
            if result.is_ok() && is_quiet {
                continue;
            }
            xml.add_parent(if result.is_ok() { "Deleted" } else { "Error" }, |xml| {
                xml.add_key(&object.key);
                xml.add_optional("VersionId", object.version_id);
                result.unwrap_or_else(|error| error.add_elements(xml));
            });
        }
        Ok(xml)
    })
    .await
}

async fn delete_listed_object(request: &Request, object: &ObjectElement) -> Result<()> {
    check_key_length(&object.key)?;
    check_version_id(object.version_id.as_deref().filter(|id| !id.is_empty()))?;
    if object.size.is_some() || object.last_modified_time.is_some() {
        return Err(S3Error::from_unsupported("A condition on Size or LastModifiedTime"));
    }
    let key = ObjectKey::new(&request.target.bucket, &object.key);
    let if_match = object.etag.as_deref().map(parse_etag_pattern);
    let conditions = WriteConditions { if_match, if_none_match: None };
    delete_key(request, &key, &conditions).await
}

async fn delete_key(
    request: &Request,
    key: &ObjectKey,
    conditions: &WriteConditions,
) -> Result<()> {
    authorize_conditions(request, conditions)?;
    let invocation = compute_invocation_id(&request.access_key.id, &request.head);
    let deletion = DeleteRequest { conditions: conditions.clone(), ..DeleteRequest::default() };
    Ok(request.get_gateway().delete_object(key, &deletion, invocation).await.map(drop)?)
}
