//! The tags of an object.

use barrow_protocol::records::AttributeChange;
use http::StatusCode;
use serde::Deserialize;

use crate::error::Result;
use crate::payload::Payload;
use crate::protocol::attributes::{Tags, collect_tags};
use crate::protocol::xml::{XmlWriter, parse_document};
use crate::request::Request;
use crate::response::{Response, respond_with_status, respond_with_xml};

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
    let object = request.get_gateway().get_object_info(&request.target).await?;
    let mut xml = XmlWriter::new("Tagging");
    xml.add_parent("TagSet", |xml| {
        for (key, value) in &object.attributes.tags {
            xml.add_parent("Tag", |xml| {
                xml.add_element("Key", key);
                xml.add_element("Value", value);
            });
        }
    });
    Ok(respond_with_xml(xml))
}

pub async fn put_tags(request: &Request, payload: Payload) -> Result<Response> {
    let Tagging { tag_set } = parse_document(&payload.read_document(request).await?)?;
    let tags = collect_tags(tag_set.tags.iter().map(|tag| (&*tag.key, &*tag.value)))?;
    request
        .get_gateway()
        .change_attributes(&request.target, None, &AttributeChange::Tags(tags))
        .await?;
    Ok(Response::default())
}

pub async fn delete_tags(request: &Request) -> Result<Response> {
    request
        .get_gateway()
        .change_attributes(&request.target, None, &AttributeChange::Tags(Tags::new()))
        .await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}
