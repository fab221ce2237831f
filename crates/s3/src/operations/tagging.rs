//! The tags of an object.

use barrow_protocol::records::AttributeChange;
use http::StatusCode;
use serde::Deserialize;

use crate::error::Result;
use crate::payload::Payload;
use crate::protocol::attributes::{Tags, collect_tags};
use crate::protocol::versions::VERSION_HEADER;
use crate::protocol::xml::{XmlWriter, parse_document};
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_xml};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tagging {
    tag_set: TagSet,
}

#[derive(Deserialize)]
struct TagSet {
    #[serde(default, rename = "Tag")]
    tags: Vec<Tag>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tag {
    key: String,
    value: String,
}

pub async fn get_tags(request: &Request) -> Result<Response> {
    let object = request.open_target().await?;
    let mut xml = XmlWriter::new("Tagging");
    xml.add_parent("TagSet", |xml| {
        for (key, value) in &object.info.attributes.tags {
            xml.add_parent("Tag", |xml| {
                xml.add_element("Key", key);
                xml.add_element("Value", value);
            });
        }
    });
    let mut response = respond_with_xml(xml);
    response.set_optional_header(VERSION_HEADER, object.version);
    Ok(response)
}

pub async fn put_tags(request: &Request, payload: Payload) -> Result<Response> {
    let Tagging { tag_set } = parse_document(&payload.read_document(request).await?)?;
    let tags = collect_tags(tag_set.tags.iter().map(|tag| (&*tag.key, &*tag.value)))?;
    change_attributes(request, AttributeChange::Tags(tags)).await
}

pub async fn delete_tags(request: &Request) -> Result<Response> {
    let mut response = change_attributes(request, AttributeChange::Tags(Tags::new())).await?;
    *response.status_mut() = StatusCode::NO_CONTENT;
    Ok(response)
}

/// Applies `change` to the version that the request names, or to the current object.
pub async fn change_attributes(request: &Request, change: AttributeChange) -> Result<Response> {
    let (gateway, id) = (request.get_gateway(), request.get_version_id()?);
    let mut response = Response::default();
    let version = gateway.change_attributes(&request.target, id, &change).await?;
    response.set_optional_header(VERSION_HEADER, version);
    Ok(response)
}
