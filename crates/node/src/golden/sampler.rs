//! Builds values of any deserializable type, until they cover every variant of every enum in it.

use std::any::type_name;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::iter::{once, repeat_n};

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, VariantAccess,
    Visitor,
};

/// Every option is `Some`, every collection has one element, and each enum takes its variants in turn.
#[derive(Default)]
struct Sampler {
    /// The visit count and the variant count of each enum.
    enums: RefCell<BTreeMap<&'static str, (usize, usize)>>,
    names: RefCell<Vec<&'static str>>,
}

/// Returns the samples, and the names of their fields and variants in the order of encoding.
pub(super) fn create_samples<T: DeserializeOwned>() -> (Vec<T>, Vec<&'static str>) {
    let (sampler, mut samples) = (Sampler::default(), Vec::new());
    loop {
        let sample = T::deserialize(&sampler);
        samples.push(sample.unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>())));
        if sampler.enums.borrow().values().all(|(visit_count, count)| visit_count >= count) {
            return (samples, sampler.names.take());
        }
    }
}

macro_rules! deserialize_constants {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &Sampler {
    type Error = Error;

    // Each type has another value, so that a change of type changes the bytes.
    deserialize_constants! {
        deserialize_unit => visit_unit(),
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(200),
        deserialize_u16 => visit_u16(1000),
        deserialize_u32 => visit_u32(100_000),
        deserialize_u64 => visit_u64(10_000_000_000),
        // A start number, which was a `u64` and keeps those bytes.
        deserialize_u128 => visit_u128(10_000_000_000),
        deserialize_i64 => visit_i64(-3),
        deserialize_f64 => visit_f64(0.5),
        deserialize_str => visit_str("text"),
        deserialize_string => visit_str("text"),
        deserialize_bytes => visit_bytes(b"bytes"),
        deserialize_byte_buf => visit_bytes(b"bytes"),
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 f32 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the sampler has no constant for {}", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        // An address without epochs keeps the bytes of a set id. Its own format covers the epochs.
        if name == "SetAndEpochs" {
            return visitor.visit_newtype_struct(100_000_u32.into_deserializer());
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(MapDeserializer::new(once((self, self))))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(repeat_n(self, length)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.names.borrow_mut().extend(fields);
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        // A move of cluster version 5 keeps its bytes. The causes that version 6 appends have their own digests.
        let variants = match name {
            "MoveCause" => variants.strip_suffix(&["abandonment", "reuse"]).unwrap_or(variants),
            _ => variants,
        };
        let index = {
            let mut enums = self.enums.borrow_mut();
            let (visit_count, _) =
                enums.entry(type_name::<V::Value>()).or_insert((0, variants.len()));
            *visit_count += 1;
            (*visit_count - 1) % variants.len()
        };
        self.names.borrow_mut().push(variants[index]);
        visitor.visit_enum(Variant { sampler: self, index })
    }
}

type Names = &'static [&'static str];

impl IntoDeserializer<'_, Error> for &Sampler {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a> {
    sampler: &'a Sampler,
    index: usize,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a Sampler;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, &'a Sampler), Error> {
        Ok((
            seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?,
            self.sampler,
        ))
    }
}

impl<'de> VariantAccess<'de> for &Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
