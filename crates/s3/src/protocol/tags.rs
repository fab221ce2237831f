//! The tags of an object or a bucket.

use std::collections::BTreeMap;

use super::document::{Element, Field, parse_document};
use super::xml::{XmlWriter, is_representable};
use crate::error::{ErrorCode, Result};

pub const MAX_OBJECT_TAG_COUNT: usize = 10;
pub const MAX_BUCKET_TAG_COUNT: usize = 50;
const MAX_TAG_KEY_LENGTH: usize = 128;
const MAX_TAG_VALUE_LENGTH: usize = 256;

pub type Tags = BTreeMap<String, String>;

pub fn parse_tagging(document: &[u8], max_count: usize) -> Result<Tags> {
    let root = parse_document(document)?;
    let [tag_set] = root.split_fields(["TagSet"])?;
    parse_tag_set(tag_set.get_element()?, max_count)
}

pub fn parse_tag_set(tag_set: &Element, max_count: usize) -> Result<Tags> {
    let [tags] = tag_set.split_fields(["Tag"])?;
    parse_tags(tags, max_count)
}

/// `tags` are `Tag` elements.
pub fn parse_tags(tags: Field, max_count: usize) -> Result<Tags> {
    let pairs = tags.iter().map(|tag| {
        let [key, value] = tag.split_fields(["Key", "Value"])?;
        Ok((key.get_text()?, value.get_text()?))
    });
    collect_tags(pairs.collect::<Result<Vec<_>>>()?, max_count)
}

pub fn format_tagging(tags: &Tags) -> XmlWriter {
    let mut xml = XmlWriter::new("Tagging");
    xml.add_parent("TagSet", |xml| add_tag_elements(xml, tags));
    xml
}

pub fn add_tag_elements(xml: &mut XmlWriter, tags: &Tags) {
    for (key, value) in tags {
        xml.add_parent("Tag", |xml| {
            xml.add_element("Key", key);
            xml.add_element("Value", value);
        });
    }
}

pub fn collect_tags<'a>(
    pairs: impl IntoIterator<Item = (&'a str, &'a str)>,
    max_count: usize,
) -> Result<Tags> {
    let mut tags = Tags::new();
    for (key, value) in pairs {
        let message = if !(1..=MAX_TAG_KEY_LENGTH).contains(&key.chars().count()) {
            format!("A tag key must have 1 to {MAX_TAG_KEY_LENGTH} characters.")
        } else if value.chars().count() > MAX_TAG_VALUE_LENGTH {
            format!("The value of the tag {key:?} exceeds {MAX_TAG_VALUE_LENGTH} characters.")
        } else if !is_representable(key) || !is_representable(value) {
            format!("The tag {key:?} contains a control character.")
        } else if tags.insert(key.to_owned(), value.to_owned()).is_some() {
            format!("The tag {key:?} appears twice.")
        } else if tags.len() > max_count {
            format!("There can be at most {max_count} tags.")
        } else {
            continue;
        };
        return Err(ErrorCode::InvalidTag.with_message(message));
    }
    Ok(tags)
}
