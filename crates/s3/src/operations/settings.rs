//! The CORS rules, tags, public access block and object ownership of a bucket.

use barrow_protocol::records::{BucketError, BucketSettings, ObjectOwnership, PublicAccessBlock};
use http::StatusCode;

use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::StoredSetting::{self, *};
use crate::payload::Payload;
use crate::protocol::cors::{format_rules, parse_rules};
use crate::protocol::document::{get_choice_name, parse_document};
use crate::protocol::invocation::compute_bucket_call;
use crate::protocol::tags::{MAX_BUCKET_TAG_COUNT, format_tagging, parse_tagging};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, respond_with_status, respond_with_xml};

pub const OWNERSHIPS: [(&str, ObjectOwnership); 3] = [
    ("BucketOwnerEnforced", ObjectOwnership::BucketOwnerEnforced),
    ("BucketOwnerPreferred", ObjectOwnership::BucketOwnerPreferred),
    ("ObjectWriter", ObjectOwnership::ObjectWriter),
];
const BLOCK_ELEMENTS: [&str; 4] =
    ["BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"];

pub async fn get_setting(request: &Request, setting: StoredSetting) -> Result<Response> {
    let BucketSettings { cors, tags, public_access_block, object_ownership, .. } =
        request.get_bucket_settings().await?;
    let (document, absence) = match setting {
        Cors => {
            ((!cors.is_empty()).then(|| format_rules(&cors)), ErrorCode::NoSuchCORSConfiguration)
        }
        Tags => ((!tags.is_empty()).then(|| format_tagging(&tags)), ErrorCode::NoSuchTagSet),
        AccessBlock => (
            public_access_block.map(format_access_block),
            ErrorCode::NoSuchPublicAccessBlockConfiguration,
        ),
        Ownership => {
            (object_ownership.map(format_ownership), ErrorCode::OwnershipControlsNotFoundError)
        }
    };
    document.map(respond_with_xml).ok_or_else(|| create_absence_error(absence))
}

pub async fn put_setting(
    request: &Request,
    setting: StoredSetting,
    payload: Payload,
) -> Result<Response> {
    let (document, mut source) = (payload.read_document(request).await?, BucketSettings::default());
    match setting {
        Cors => source.cors = parse_rules(&document)?,
        Tags => source.tags = parse_tagging(&document, MAX_BUCKET_TAG_COUNT)?,
        AccessBlock => source.public_access_block = Some(parse_access_block(&document)?),
        Ownership => source.object_ownership = Some(parse_ownership(&document)?),
    }
    replace_setting(request, &document, setting, &source).await?;
    Ok(respond_with_status(if setting == Tags { StatusCode::NO_CONTENT } else { StatusCode::OK }))
}

pub async fn delete_setting(request: &Request, setting: StoredSetting) -> Result<Response> {
    replace_setting(request, &[], setting, &BucketSettings::default()).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

pub fn create_absence_error(code: ErrorCode) -> S3Error {
    code.with_message("The bucket does not have this configuration.")
}

/// Applies `change`, which `document` describes, to the request's bucket once per invocation.
pub async fn change_settings(
    request: &Request,
    document: &[u8],
    change: impl Fn(&mut BucketSettings) -> Result<(), BucketError> + Send + Sync,
) -> Result<()> {
    let call = compute_bucket_call(request, document);
    Ok(request.get_gateway().change_bucket_settings(&request.target.bucket, call, change).await?)
}

/// Gives `setting` of the request's bucket the value that it has in `source`.
async fn replace_setting(
    request: &Request,
    document: &[u8],
    setting: StoredSetting,
    source: &BucketSettings,
) -> Result<()> {
    let replace = |settings: &mut BucketSettings| {
        match setting {
            Cors => settings.cors.clone_from(&source.cors),
            Tags => settings.tags.clone_from(&source.tags),
            AccessBlock => settings.public_access_block = source.public_access_block,
            Ownership => settings.object_ownership = source.object_ownership,
        }
        Ok(())
    };
    change_settings(request, document, replace).await
}

fn parse_access_block(document: &[u8]) -> Result<PublicAccessBlock> {
    let root = parse_document(document)?;
    let flags = root.split_fields(BLOCK_ELEMENTS)?.map(|field| field.find_flag());
    let [blocks_acls, ignores_acls, blocks_policy, restricts_buckets] = flags;
    Ok(PublicAccessBlock {
        blocks_public_acls: blocks_acls?.unwrap_or_default(),
        ignores_public_acls: ignores_acls?.unwrap_or_default(),
        blocks_public_policy: blocks_policy?.unwrap_or_default(),
        restricts_public_buckets: restricts_buckets?.unwrap_or_default(),
    })
}

fn format_access_block(block: PublicAccessBlock) -> XmlWriter {
    let flags = [
        block.blocks_public_acls,
        block.ignores_public_acls,
        block.blocks_public_policy,
        block.restricts_public_buckets,
    ];
    let mut xml = XmlWriter::new("PublicAccessBlockConfiguration");
    BLOCK_ELEMENTS.into_iter().zip(flags).for_each(|(name, flag)| xml.add_element(name, flag));
    xml
}

fn parse_ownership(document: &[u8]) -> Result<ObjectOwnership> {
    let root = parse_document(document)?;
    let [rule] = root.split_fields(["Rule"])?;
    let [ownership] = rule.get_element()?.split_fields(["ObjectOwnership"])?;
    ownership.get_choice(OWNERSHIPS)
}

fn format_ownership(ownership: ObjectOwnership) -> XmlWriter {
    let mut xml = XmlWriter::new("OwnershipControls");
    let name = get_choice_name(OWNERSHIPS, ownership);
    xml.add_parent("Rule", |xml| xml.add_element("ObjectOwnership", name));
    xml
}
