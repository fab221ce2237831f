//! Fields that a stored type gains without a new format version.
//!
//! The [`optional_fields!`](crate::optional_fields!) macro declares a struct whose fields have tags.
//! Only the fields that differ from their default are stored, so a value without any keeps the bytes
//! of its released format.
//!
//! - Set a field only once the cluster has the [`Feature`](crate::version::Feature) that uses it.
//!   A program that finds an unknown tag refuses the value, as it refuses an unknown format version.
//! - The default must be valid for a value of any age.
//! - After a release, a tag keeps its type. To change the type, add a field with a new tag.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;

use crate::encoding::{DecodeError, encode_value};

/// The encoded value of each field that differs from its default, by tag.
pub type TaggedValues = BTreeMap<u16, Bytes>;

/// A struct that [`optional_fields!`](crate::optional_fields!) has declared.
pub trait OptionalFields {
    fn to_tagged_values(&self) -> TaggedValues;

    /// Sets the fields that `values` has. `format` names the enclosing type in errors.
    fn set_tagged_values(
        &mut self,
        format: &'static str,
        values: &TaggedValues,
    ) -> Result<(), DecodeError>;
}

#[doc(hidden)]
pub fn encode_field<T: Default + PartialEq + Serialize>(
    tag: u16,
    value: &T,
) -> Option<(u16, Bytes)> {
    (*value != T::default()).then(|| (tag, encode_value(value)))
}

/// Declares a struct that implements [`OptionalFields`]. Two equal tags do not compile.
///
/// ```
/// barrow_types::optional_fields! {
///     #[derive(Debug, Default, PartialEq)]
///     pub struct BucketFields {
///         /// `None` for a bucket without a quota.
///         1 => quota_bytes: Option<u64>,
///     }
/// }
/// ```
#[macro_export]
macro_rules! optional_fields {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {
            $($(#[doc = $doc:expr])* $tag:literal => $field_visibility:vis $field:ident: $type:ty,)*
        }
    ) => {
        $(#[$attribute])*
        $visibility struct $name {
            $($(#[doc = $doc])* $field_visibility $field: $type,)*
        }

        impl $crate::optional_fields::OptionalFields for $name {
            fn to_tagged_values(&self) -> $crate::optional_fields::TaggedValues {
                let values: [Option<(u16, _)>; _] =
                    [$($crate::optional_fields::encode_field($tag, &self.$field)),*];
                values.into_iter().flatten().collect()
            }

            #[deny(unreachable_patterns)]
            fn set_tagged_values(
                &mut self,
                format: &'static str,
                values: &$crate::optional_fields::TaggedValues,
            ) -> Result<(), $crate::encoding::DecodeError> {
                values.keys().try_for_each(|&tag| match tag {
                    $($tag => $crate::encoding::decode_value(format, &values[&tag])
                        .map(|value| self.$field = value),)*
                    _ => Err($crate::encoding::DecodeError::UnknownField { format, tag }),
                })
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::encoding::Versioned;

    optional_fields! {
        #[derive(Debug, Default, PartialEq)]
        struct Fields {
            1 => epoch: u64,
            300 => names: Vec<String>,
        }
    }

    optional_fields! {
        #[derive(Debug, Default, PartialEq)]
        struct EarlierFields {
            1 => epoch: u64,
        }
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record<F: Default> {
        size: u8,
        #[serde(skip)]
        fields: F,
    }

    impl<F: OptionalFields + Default> Versioned for Record<F> {
        const FORMAT_NAME: &str = "record";
        const FORMAT_VERSION: u8 = 3;

        fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
            Some(&self.fields)
        }

        fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
            Some(&mut self.fields)
        }
    }

    #[derive(Debug, Serialize, Deserialize)]
    struct PlainRecord(u8);

    impl Versioned for PlainRecord {
        const FORMAT_NAME: &str = "record";
        const FORMAT_VERSION: u8 = 3;
    }

    #[test]
    fn only_fields_that_differ_from_their_default_are_stored() {
        let named = Fields { epoch: 0, names: vec!["a".into()] };
        for (fields, expected) in [
            (Fields::default(), &[3, 9][..]),
            (Fields { epoch: 7, names: Vec::new() }, &[0x83, 9, 1, 1, 1, 7]),
            (named, &[0x83, 9, 1, 0xac, 2, 3, 1, 1, b'a']),
        ] {
            let record = Record { size: 9, fields };
            assert_eq!(record.to_bytes(), expected);
            assert_eq!(Record::from_bytes(expected), Ok(record));
        }
    }

    #[test]
    fn unknown_field_is_refused_but_is_not_corruption() {
        let bytes =
            Record { size: 9, fields: Fields { epoch: 7, names: vec![String::new()] } }.to_bytes();
        let expected = DecodeError::UnknownField { format: "record", tag: 300 };
        assert_eq!(Record::<EarlierFields>::from_bytes(&bytes), Err(expected));
        let error = PlainRecord::from_bytes(&bytes).unwrap_err();
        assert!(matches!(error, DecodeError::UnsupportedVersion { .. }), "{error}");
    }

    #[test]
    fn truncated_record_is_malformed() {
        let bytes = Record { size: 9, fields: Fields { epoch: 700, names: Vec::new() } }.to_bytes();
        for length in 0..bytes.len() {
            let result = Record::<Fields>::from_bytes(&bytes[..length]);
            assert_eq!(result, Err(DecodeError::Malformed { format: "record" }));
        }
    }
}
