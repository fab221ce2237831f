//! The S3 operations, with one file per family.

mod acl;
mod bucket;
mod complete;
mod copy;
mod delete;
mod fixed_settings;
mod get;
mod keep_alive;
mod lifecycle;
mod list;
mod multipart;
mod notification;
pub(crate) mod object_lock;
mod other_sites;
mod put;
mod replication;
mod rules;
mod settings;
mod tagging;
mod versioning;

use std::pin::pin;

use barrow_gateway::run_with_change_source;
use barrow_protocol::StoreError;
use barrow_protocol::records::ChangeSource;
use barrow_set_client::run_with_deadline;

use crate::error::Result;
use crate::operation::Operation;
use crate::payload::Payload;
use crate::protocol::target::check_bucket_name;
use crate::request::Request;
use crate::response::Response;

/// Runs an operation that the request's key has the right to call.
pub(crate) async fn run_operation(
    operation: Operation,
    request: Request,
    payload: Payload,
) -> Result<Response> {
    // The index uses invalid names as the scopes of noncurrent versions.
    if !matches!(operation, Operation::ListBuckets | Operation::CreateBucket) {
        check_bucket_name(&request.target.bucket).or(Err(StoreError::NoSuchBucket))?;
    }
    let (deadline, owner_watch) = (request.get_deadline(operation), request.watch_owner());
    let (gateway, key_id) = (request.get_gateway().clone(), request.access_key.id.clone());
    let source = match other_sites::authorize_replication(&request)? {
        true => ChangeSource::Replication,
        false => ChangeSource::Client,
    };
    let handler = pin!(call_handler(operation, request, payload));
    let handler = run_with_change_source(source, handler);
    let handler = gateway.run_as_signer(Some(&key_id), handler);
    tokio::select! {
        biased;
        result = run_with_deadline(deadline, handler) => result,
        Err(error) = owner_watch => Err(error),
    }
}

async fn call_handler(
    operation: Operation,
    request: Request,
    payload: Payload,
) -> Result<Response> {
    use Operation::*;
    match operation {
        ListBuckets => bucket::list_buckets(&request).await,
        CreateBucket => bucket::create_bucket(&request, payload).await,
        HeadBucket => bucket::head_bucket(&request).await,
        DeleteBucket => bucket::delete_bucket(&request).await,
        GetBucketLocation => bucket::get_location(&request).await,
        GetBucketVersioning => versioning::get_versioning(&request).await,
        PutBucketVersioning => versioning::put_versioning(&request, payload).await,
        GetObjectLockConfiguration => object_lock::get_configuration(&request).await,
        PutObjectLockConfiguration => object_lock::put_configuration(&request, payload).await,
        GetBucketLifecycle => lifecycle::get_lifecycle(&request).await,
        PutBucketLifecycle => lifecycle::put_lifecycle(&request, payload).await,
        DeleteBucketLifecycle => lifecycle::delete_lifecycle(&request).await,
        GetBucketNotificationConfiguration => notification::get_notification(&request).await,
        PutBucketNotificationConfiguration => {
            notification::put_notification(&request, payload).await
        }
        GetBucketReplication => replication::get_replication(&request).await,
        PutBucketReplication => replication::put_replication(&request, payload).await,
        DeleteBucketReplication => replication::delete_replication(&request).await,
        GetBucketAcl | GetObjectAcl => acl::get_acl(&request).await,
        PutBucketAcl | PutObjectAcl => acl::put_acl(&request, payload).await,
        GetStoredSetting(setting) => settings::get_setting(&request, setting).await,
        PutStoredSetting(setting) => settings::put_setting(&request, setting, payload).await,
        DeleteStoredSetting(setting) => settings::delete_setting(&request, setting).await,
        GetBucketSetting(setting) => fixed_settings::get_setting(&request, setting).await,
        PutBucketSetting(setting) => fixed_settings::put_setting(&request, setting, payload).await,
        DeleteBucketSetting => fixed_settings::delete_setting(&request).await,
        ListObjects => list::list_objects(&request).await,
        ListObjectsV2 => list::list_objects_v2(&request).await,
        ListObjectVersions => list::list_object_versions(&request).await,
        ListMultipartUploads => list::list_uploads(&request).await,
        PutObject => put::put_object(&request, payload).await,
        CopyObject => copy::copy_object(request).await,
        GetObject => get::get_object(&request).await,
        HeadObject => other_sites::head_object(&request).await,
        GetObjectAttributes => get::get_object_attributes(&request).await,
        DeleteObject => delete::delete_object(&request).await,
        DeleteObjects => delete::delete_objects(request, payload).await,
        GetObjectTagging => tagging::get_tags(&request).await,
        PutObjectTagging => tagging::put_tags(&request, payload).await,
        DeleteObjectTagging => tagging::delete_tags(&request).await,
        GetObjectRetention => object_lock::get_retention(&request).await,
        PutObjectRetention => object_lock::put_retention(&request, payload).await,
        GetObjectLegalHold => object_lock::get_legal_hold(&request).await,
        PutObjectLegalHold => object_lock::put_legal_hold(&request, payload).await,
        CreateMultipartUpload => multipart::create_upload(&request).await,
        UploadPart => multipart::upload_part(&request, payload).await,
        UploadPartCopy => copy::copy_part(request).await,
        ListParts => multipart::list_parts(&request).await,
        CompleteMultipartUpload => complete::complete_upload(request, payload).await,
        AbortMultipartUpload => multipart::abort_upload(&request).await,
    }
}
