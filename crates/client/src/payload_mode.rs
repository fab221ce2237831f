//! The ways to sign and frame a body.

use std::str::FromStr;

use crate::{Error, Result};

/// How a body is protected on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadMode {
    Unsigned,
    /// The signature covers the SHA-256 of the whole body.
    Signed,
    /// aws-chunked framing with a CRC32 trailer.
    UnsignedTrailer,
    /// aws-chunked framing with a signature per chunk.
    SignedChunks,
    /// aws-chunked framing with a signature per chunk and a signed CRC32 trailer.
    SignedTrailer,
}

impl PayloadMode {
    pub const ALL: [Self; 5] = [
        Self::Unsigned,
        Self::Signed,
        Self::UnsignedTrailer,
        Self::SignedChunks,
        Self::SignedTrailer,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unsigned => "unsigned",
            Self::Signed => "signed",
            Self::UnsignedTrailer => "unsigned-trailer",
            Self::SignedChunks => "signed-chunks",
            Self::SignedTrailer => "signed-trailer",
        }
    }

    pub(crate) fn has_trailer(self) -> bool {
        matches!(self, Self::UnsignedTrailer | Self::SignedTrailer)
    }

    pub(crate) fn has_signed_chunks(self) -> bool {
        matches!(self, Self::SignedChunks | Self::SignedTrailer)
    }

    pub(crate) fn is_chunked(self) -> bool {
        self.has_trailer() || self.has_signed_chunks()
    }
}

impl FromStr for PayloadMode {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Self::ALL.into_iter().find(|mode| mode.get_name() == name).ok_or_else(|| {
            let names = Self::ALL.map(Self::get_name).join(", ");
            Error::InvalidOption(format!("payload mode {name:?} is not one of {names}"))
        })
    }
}
