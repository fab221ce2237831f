//! Version 2 of the label, as release 0.2.0 wrote it. Never change this definition.

use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use barrow_types::version::ClusterVersion;
use barrow_types::{DiskId, Incarnation};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Label {
    pub disk: DiskId,
    pub member: usize,
    pub incarnation: Incarnation,
    pub cluster_map: Bytes,
    pub cluster_version: ClusterVersion,
}

impl Versioned for Label {
    const FORMAT_NAME: &str = super::Label::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<super::v1::Label, _>(bytes)
    }
}

impl From<Label> for super::Label {
    fn from(Label { disk, member, incarnation, cluster_map, cluster_version }: Label) -> Self {
        let (generation, retirements, optional) = Default::default();
        Self {
            disk,
            member,
            incarnation,
            cluster_map,
            cluster_version,
            generation,
            retirements,
            optional,
        }
    }
}
