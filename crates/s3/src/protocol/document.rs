//! Parses request documents.
//!
//! Namespaces, attributes, the order of elements and the name of the root are not significant, as on
//! S3. An element that its parent does not expect is refused, so nothing is silently ignored.

use std::fmt::Display;
use std::str::FromStr;

use quick_xml::Reader;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::Event;

use crate::error::{ErrorCode, Result, S3Error};

/// Enough for 10,000 parts with every element that S3 defines.
const MAX_ELEMENT_COUNT: usize = 1 << 17;
const MAX_DEPTH: usize = 16;

/// Elements of S3 features that do not exist here. They get 501 instead of `MalformedXML`.
const UNSUPPORTED_ELEMENTS: &[&str] = &[
    "AccessControlTranslation",
    "Account",
    "Bucket",
    "CloudFunctionConfiguration",
    "DefaultEventHold",
    "EncryptionConfiguration",
    "EventBridgeConfiguration",
    "EventHold",
    "EventHoldDuration",
    "Location",
    "LoggingEnabled",
    "Metrics",
    "NewerNoncurrentVersions",
    "NoncurrentVersionTransition",
    "ObjectSizeGreaterThan",
    "ObjectSizeLessThan",
    "ReplicationTime",
    "SourceSelectionCriteria",
    "Tag",
    "TopicConfiguration",
    "Transition",
];

#[derive(Debug, Default)]
pub struct Element {
    /// Without its namespace prefix.
    pub name: String,
    text: String,
    pub children: Vec<Element>,
}

/// The children of `parent` that are called `name`.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    parent: &'a Element,
    pub name: &'static str,
}

/// Returns the root element.
pub fn parse_document(document: &[u8]) -> Result<Element> {
    build_tree(document).map_err(|error| {
        let reason = error.to_string().replace(char::is_control, " ");
        create_malformed_error(format!("The XML is invalid: {reason:.200}."))
    })
}

fn build_tree(document: &[u8]) -> Result<Element, Box<dyn std::error::Error>> {
    let mut reader = Reader::from_str(str::from_utf8(document)?);
    reader.config_mut().expand_empty_elements = true;
    let (mut ancestors, mut current, mut element_count) = (Vec::new(), Element::default(), 0);
    loop {
        match reader.read_event()? {
            Event::Start(tag) => {
                element_count += 1;
                if element_count > MAX_ELEMENT_COUNT || ancestors.len() == MAX_DEPTH {
                    Err(format!("it exceeds {MAX_ELEMENT_COUNT} elements or {MAX_DEPTH} levels"))?;
                }
                let name = tag.local_name().into_inner().to_owned();
                let child = Element { name, ..Default::default() };
                ancestors.push(std::mem::replace(&mut current, child));
            }
            Event::End(_) => {
                let parent = ancestors.pop().ok_or("an end tag has no start tag")?;
                let child = std::mem::replace(&mut current, parent);
                current.children.push(child);
            }
            Event::Text(text) => current.text += &text.xml10_content(),
            Event::CData(text) => current.text += &text.xml10_content(),
            Event::GeneralRef(name) => match name.resolve_char_ref()? {
                Some(character) => current.text.push(character),
                None => {
                    let create_error = || format!("the entity {:?} is not predefined", &*name);
                    current.text += resolve_xml_entity(&name).ok_or_else(create_error)?;
                }
            },
            Event::Eof => break,
            _ => {}
        }
    }
    let is_complete = ancestors.is_empty() && current.text.trim_ascii().is_empty();
    let root = current.children.pop().filter(|_| is_complete && current.children.is_empty());
    Ok(root.ok_or("it is not exactly one complete element")?)
}

impl Element {
    /// Returns one field for each of `names`. Fails if this element has any other content.
    pub fn split_fields<const N: usize>(&self, names: [&'static str; N]) -> Result<[Field<'_>; N]> {
        let parent = &self.name;
        let unexpected = self.children.iter().find(|child| !names.contains(&child.name.as_str()));
        match unexpected.map(|child| child.name.as_str()) {
            Some(name) if UNSUPPORTED_ELEMENTS.contains(&name) => {
                Err(S3Error::from_unsupported(format!("{name} in {parent:?}")))
            }
            Some(name) => {
                Err(create_malformed_error(format!("{name:?} is not valid in {parent:?}.")))
            }
            None if !self.text.trim_ascii().is_empty() => {
                Err(create_malformed_error(format!("{parent:?} must not contain text.")))
            }
            None => Ok(names.map(|name| self.select_field(name))),
        }
    }

    /// Unlike [`Self::split_fields`], this leaves the other children to the caller.
    pub fn select_field(&self, name: &'static str) -> Field<'_> {
        Field { parent: self, name }
    }

    /// Returns the text with all of its whitespace.
    pub fn get_text(&self) -> Result<&str> {
        if self.children.is_empty() {
            return Ok(&self.text);
        }
        Err(create_malformed_error(format!("{:?} must contain only text.", self.name)))
    }
}

/// The `find_*` and `get_*` methods fail if the field is repeated, and `get_*` also if it is absent.
impl<'a> Field<'a> {
    pub fn iter(self) -> impl Iterator<Item = &'a Element> {
        self.parent.children.iter().filter(move |child| child.name == self.name)
    }

    /// Fails unless the field appears 1 to `max_count` times.
    pub fn check_count(self, max_count: usize) -> Result<Self> {
        match self.iter().count() {
            0 => Err(self.create_error("is absent")),
            count if count <= max_count => Ok(self),
            count => Err(self.create_error(format!("appears {count} times, above {max_count}"))),
        }
    }

    pub fn find_element(self) -> Result<Option<&'a Element>> {
        let mut elements = self.iter();
        match (elements.next(), elements.next()) {
            (element, None) => Ok(element),
            _ => Err(self.create_error("appears more than once")),
        }
    }

    pub fn get_element(self) -> Result<&'a Element> {
        self.find_element()?.ok_or_else(|| self.create_error("is absent"))
    }

    pub fn find_text(self) -> Result<Option<&'a str>> {
        self.find_element()?.map(Element::get_text).transpose()
    }

    pub fn get_text(self) -> Result<&'a str> {
        self.get_element()?.get_text()
    }

    /// Returns the text without surrounding whitespace. An empty element counts as absent.
    pub fn find_token(self) -> Result<Option<&'a str>> {
        Ok(self.find_text()?.map(str::trim_ascii).filter(|text| !text.is_empty()))
    }

    pub fn find_number<T: FromStr>(self) -> Result<Option<T>> {
        self.convert_token(|text| text.parse().ok(), "an integer in its range")
    }

    pub fn find_flag(self) -> Result<Option<bool>> {
        self.convert_token(super::values::parse_boolean, "true or false")
    }

    /// Returns the value of the one of `choices` that the text names.
    pub fn get_choice<T, const N: usize>(self, choices: [(&str, T); N]) -> Result<T> {
        parse_choice(self.name, self.find_token()?.unwrap_or_default(), choices)
    }

    fn convert_token<T>(self, parse: fn(&str) -> Option<T>, expected: &str) -> Result<Option<T>> {
        let create_error = |text| self.create_error(format!("is {text:?}, not {expected}"));
        self.find_token()?.map(|text| parse(text).ok_or_else(|| create_error(text))).transpose()
    }

    pub fn create_error(self, defect: impl Display) -> S3Error {
        create_malformed_error(format!("{} in {:?} {defect}.", self.name, self.parent.name))
    }
}

/// Returns the value of the one of `choices` that is called `text`. `name` is its element.
pub fn parse_choice<T, const N: usize>(
    name: &str,
    text: &str,
    choices: [(&str, T); N],
) -> Result<T> {
    let expected = choices.each_ref().map(|(name, _)| *name).join(" or ");
    let choice = choices.into_iter().find(|(name, _)| *name == text);
    choice.map(|(_, value)| value).ok_or_else(|| {
        create_malformed_error(format!("{name} is {text:?}, but must be {expected}."))
    })
}

/// The inverse of [`parse_choice`].
pub fn get_choice_name<T: PartialEq, const N: usize>(
    choices: [(&'static str, T); N],
    value: T,
) -> &'static str {
    choices.into_iter().find(|(_, choice)| *choice == value).expect("every value has a name").0
}

fn create_malformed_error(message: String) -> S3Error {
    ErrorCode::MalformedXML.with_message(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_key_and_flag(document: &str) -> Result<(String, Option<bool>)> {
        let root = parse_document(document.as_bytes())?;
        let [key, quiet] = root.split_fields(["Key", "Quiet"])?;
        Ok((key.get_text()?.to_owned(), quiet.find_flag()?))
    }

    #[test]
    fn equivalent_documents_have_equal_values() {
        for document in [
            "<A><Key> a&amp;b\n</Key><Quiet>true</Quiet></A>",
            "<A>\r\n <Quiet>\n True\n </Quiet>\r\n <Key> a&#38;b\r\n</Key>\r\n</A>\r\n",
            "\u{feff}<?xml version='1.0'?><!-- c --><A><Key> a&#x26;b&#10;</Key><Quiet>1</Quiet></A>",
            "<A><Key> <![CDATA[a&]]><!-- c -->b\n</Key><Quiet><![CDATA[true]]></Quiet></A>",
            "<s:A xmlns:s='u'><s:Key> a&amp;b\n</s:Key><Quiet xmlns=''>true</Quiet></s:A>",
        ] {
            let values = parse_key_and_flag(document).unwrap();
            assert_eq!(values, (" a&b\n".into(), Some(true)), "{document}");
        }
    }

    #[test]
    fn content_that_would_be_ignored_is_refused() {
        for document in [
            "",
            "<A/>",
            "<A><Key>a</Key>",
            "<A><Key>a</Key></A><A/>",
            "<A><Key>a</Key></A>text",
            "<A><Key>a</Key>text</A>",
            "<A><Key>a</Key><Key>b</Key></A>",
            "<A><Key>a<B/></Key></A>",
            "<A><Key>a</Key><Other/></A>",
            "<A><Key>a</Key><Quiet>yes</Quiet></A>",
            "<!DOCTYPE A [<!ENTITY e 'a'>]><A><Key>&e;</Key></A>",
            &format!("<A>{}</A>", "<Key/>".repeat(MAX_ELEMENT_COUNT)),
        ] {
            let code = parse_key_and_flag(document).unwrap_err().code;
            assert_eq!(code, ErrorCode::MalformedXML, "{document:.100}");
        }
    }
}
