//! The text formats of S3's URLs, headers and documents. Nothing here does I/O.

pub mod attributes;
pub mod checksum;
pub mod client;
pub mod conditions;
pub mod cors;
pub mod document;
pub mod headers;
pub mod invocation;
pub mod normalization;
pub mod part_list;
pub mod query;
pub mod range;
pub mod stamps;
pub mod tags;
pub mod target;
pub mod time;
pub mod values;
pub mod versions;
pub mod xml;
