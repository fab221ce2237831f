//! Shard files: their blocks, their footer and their name.

use barrow_disk::{ShardFooter, UploadFile, parse_upload_name};
use barrow_erasure::{CHECKSUM_SIZE, PartEncoder, PartIdentity};
use barrow_types::{
    Checksum, ChecksumAlgorithm, ManifestHash, PartInfo, PartVersion, RegisterId, Timestamp,
    UploadId, UploadRef,
};

use crate::Target;

const UPLOAD_ID: UploadId = UploadId { number: 1, nonce: 2 };
const VERSION: PartVersion = PartVersion { counter: 1, attempt_id: 3 };

pub const BLOCKS: Target =
    Target { name: "blocks", check_input: check_blocks, create_seeds: || encode_shards().into() };

pub const FOOTERS: Target = Target {
    name: "footers",
    check_input: check_footer,
    create_seeds: || vec![create_footer().to_file_tail()],
};

pub const FILE_NAMES: Target = Target {
    name: "file-names",
    check_input: check_file_name,
    create_seeds: || {
        let shard = UploadFile::Shard(create_footer().part).to_string();
        let manifest = UploadFile::Manifest(ManifestHash([1; 32])).to_string();
        [shard, manifest, format!("{}-{UPLOAD_ID}", "ab".repeat(32))].map(Vec::from).into()
    },
};

pub fn create_footer() -> ShardFooter {
    let part = PartInfo {
        number: 1,
        version: VERSION,
        // Leaves little padding before the footer.
        size: 31_000,
        md5: [4; 16],
        checksum: Some(Checksum { algorithm: ChecksumAlgorithm::Crc32, digest: vec![5; 4] }),
        modified: Timestamp(6),
        optional: Default::default(),
    };
    let upload = UploadRef { register: RegisterId([7; 32]), id: UPLOAD_ID };
    ShardFooter { upload, part, shard_index: 0 }
}

fn encode_shards() -> [Vec<u8>; 12] {
    let mut encoder = PartEncoder::new(PartIdentity::new(UPLOAD_ID, 1, VERSION));
    encoder.push_chunk((0..=u8::MAX).collect());
    encoder.finish().map(|segment| segment.concat())
}

/// Nothing but the block of shard 0 verifies as shard 0. Its cross-checksum may have any value.
fn check_blocks(input: &[u8]) {
    let is_accepted = PartIdentity::new(UPLOAD_ID, 1, VERSION).verify_blocks(0, 0, input).is_ok();
    if is_accepted && !input.is_empty() {
        let [shard, ..] = encode_shards();
        assert_eq!(fold_checksum(input), fold_checksum(&shard));
    }
}

/// Returns the data of `stored_block`, and the XOR of the two halves of its checksum.
fn fold_checksum(stored_block: &[u8]) -> Option<(&[u8], u32)> {
    let (data, checksum) = stored_block.split_last_chunk::<CHECKSUM_SIZE>()?;
    let checksum = u64::from_le_bytes(*checksum);
    Some((data, (checksum ^ checksum >> u32::BITS) as u32))
}

/// A damaged footer is refused, never decoded as another.
fn check_footer(input: &[u8]) {
    if let Ok(footer) = ShardFooter::from_file_tail(input) {
        assert_eq!(footer, create_footer());
    }
}

/// A name that parses denotes the same file when it is formatted again.
fn check_file_name(input: &[u8]) {
    let Ok(name) = str::from_utf8(input) else { return };
    if let Some(upload) = parse_upload_name(name) {
        assert!(name.to_ascii_lowercase().ends_with(&upload.id.to_string()));
    }
    if let Some(file) = UploadFile::parse_name(name) {
        assert_eq!(UploadFile::parse_name(&file.to_string()), Some(file));
    }
}
