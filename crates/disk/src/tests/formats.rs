use barrow_types::{
    Checksum, ChecksumAlgorithm, EncodedPartFields, PartInfo, PartVersion, Timestamp,
};

use super::fixture::*;
use crate::*;

fn create_longest_part() -> PartInfo {
    PartInfo {
        number: u16::MAX,
        version: PartVersion { counter: u32::MAX, attempt_id: u64::MAX },
        size: barrow_types::MAX_PART_SIZE,
        md5: [0xff; 16],
        checksum: Some(Checksum { algorithm: ChecksumAlgorithm::Sha256, digest: vec![0xab; 32] }),
        modified: Timestamp(u64::MAX),
        optional: EncodedPartFields([0xcd; EncodedPartFields::MAX_LENGTH].into()),
    }
}

#[test]
fn shard_name_has_the_documented_form() {
    let name = "00012-3-0000000000000064-100-1-09090909090909090909090909090909.shard";
    assert_eq!(UploadFile::Shard(encode_part(12, 3, 100).0).to_string(), name);
}

#[test]
fn longest_name_fits_a_directory_entry_and_parses() {
    let file = UploadFile::Corrupt(create_longest_part());
    assert!(file.to_string().len() <= 255);
    assert_eq!(UploadFile::parse_name(&file.to_string()), Some(file));
}

fn mutate_bytes(bytes: &[u8], random: &mut fastrand::Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let index = random.usize(..bytes.len());
    match random.u8(..4) {
        0 => bytes[index] = random.u8(..),
        1 => bytes.insert(index, random.u8(..)),
        2 => drop(bytes.remove(index)),
        _ => bytes.truncate(index),
    }
    bytes
}

/// A name that parsed to another name's file would be reported, and could then not be opened.
#[test]
fn mutated_name_parses_only_as_itself() {
    let name = UploadFile::Shard(create_longest_part()).to_string();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        let mutated =
            String::from_utf8_lossy(&mutate_bytes(name.as_bytes(), &mut random)).into_owned();
        if let Some(file) = UploadFile::parse_name(&mutated) {
            assert_eq!(file.to_string(), mutated);
        }
    }
}

#[test]
fn mutated_footer_never_decodes_to_another_value() {
    let footer = ShardFooter { upload: UPLOAD, part: create_longest_part(), shard_index: 11 };
    let sealed = format::encode_sealed(&footer);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        if let Ok(decoded) = ShardFooter::from_file_tail(&mutate_bytes(&sealed, &mut random)) {
            assert_eq!(decoded, footer);
        }
    }
}
