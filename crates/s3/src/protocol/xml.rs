//! Writes response documents.

use std::fmt::{self, Display, Write};

use barrow_signature::encode_path;
use barrow_types::ObjectKey;

pub const XML_DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";
/// All access keys belong to one account, which owns every bucket and object.
pub const ACCOUNT_NAME: &str = "barrow";

/// Builds one document, without its declaration. All text is escaped.
pub struct XmlWriter {
    root: &'static str,
    output: String,
}

impl XmlWriter {
    pub fn new(root: &'static str) -> Self {
        Self { root, output: format!("<{root} xmlns=\"{NAMESPACE}\">") }
    }

    /// Clients recognize `<Error>` only without a namespace.
    pub fn without_namespace(root: &'static str) -> Self {
        Self { root, output: format!("<{root}>") }
    }

    /// Adds text to the element that is open.
    pub fn add_text(&mut self, text: impl Display) {
        write!(Escaper(&mut self.output), "{text}").expect("a String accepts all text");
    }

    pub fn add_element(&mut self, name: &'static str, text: impl Display) {
        self.add_parent(name, |xml| xml.add_text(text));
    }

    pub fn add_optional(&mut self, name: &'static str, text: Option<impl Display>) {
        if let Some(text) = text {
            self.add_element(name, text);
        }
    }

    /// `tag` is the element's name, optionally followed by a space and attributes.
    pub fn add_parent(&mut self, tag: &'static str, add_children: impl FnOnce(&mut Self)) {
        self.output.extend(["<", tag, ">"]);
        add_children(self);
        self.output.extend(["</", tag.split_once(' ').map_or(tag, |(name, _)| name), ">"]);
    }

    /// Adds an element such as `Owner` that identifies the account.
    pub fn add_account(&mut self, tag: &'static str) {
        self.add_parent(tag, |xml| {
            xml.add_element("ID", ACCOUNT_NAME);
            xml.add_element("DisplayName", ACCOUNT_NAME);
        });
    }

    /// Adds `Bucket` and `Key`.
    pub fn add_object_key(&mut self, ObjectKey { bucket, key }: &ObjectKey) {
        self.add_element("Bucket", bucket);
        self.add_key(key);
    }

    /// A key that would make the document unreadable is percent-encoded.
    pub fn add_key(&mut self, key: &str) {
        self.add_element("Key", if is_representable(key) { key.into() } else { encode_path(key) });
    }

    pub fn add_storage_class(&mut self) {
        self.add_element("StorageClass", "STANDARD");
    }

    pub fn finish(mut self) -> String {
        self.output.extend(["</", self.root, ">"]);
        self.output
    }
}

struct Escaper<'a>(&'a mut String);

impl Write for Escaper<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        text.chars().try_for_each(|character| match character {
            '&' => self.0.write_str("&amp;"),
            '<' => self.0.write_str("&lt;"),
            '>' => self.0.write_str("&gt;"),
            '"' => self.0.write_str("&quot;"),
            // A parser would turn a literal carriage return into a line feed.
            '\0'..' ' => write!(self.0, "&#x{:x};", u32::from(character)),
            _ => self.0.write_char(character),
        })
    }
}

/// Returns whether XML 1.0 can carry `text`. Other keys need `encoding-type=url`.
pub fn is_representable(text: &str) -> bool {
    text.chars()
        .all(|character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))
}
