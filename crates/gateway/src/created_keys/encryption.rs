//! Encrypts the secret of a created key under a cluster secret, which no data disk has.

use barrow_config::Secret;
use barrow_protocol::records::KeyDefinition;
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};

const DERIVATION_SALT: &[u8] = b"barrow created access key 1";

/// Every node gets the same result, so a rotation adds one ciphertext however many nodes take part.
pub fn encrypt_secret(
    secret: &Secret,
    definition: &KeyDefinition,
    cluster_secret: &Secret,
) -> Bytes {
    let (cipher, nonce) = derive_cipher(definition, cluster_secret);
    let mut buffer = secret.expose_value().as_bytes().to_vec();
    cipher
        .seal_in_place_append_tag(nonce, Aad::empty(), &mut buffer)
        .expect("a secret is shorter than the limit of AES-GCM");
    buffer.into()
}

/// Returns `None` if `ciphertext` was made with another definition or cluster secret.
pub fn decrypt_secret(
    ciphertext: &[u8],
    definition: &KeyDefinition,
    cluster_secret: &Secret,
) -> Option<Secret> {
    let (cipher, nonce) = derive_cipher(definition, cluster_secret);
    let mut buffer = ciphertext.to_vec();
    let plaintext = cipher.open_in_place(nonce, Aad::empty(), &mut buffer).ok()?;
    str::from_utf8(plaintext).ok().map(Secret::new)
}

/// The encryption key depends on the whole definition, so nobody can edit the rights or the lifetime
/// on a disk. A definition has only one secret, which makes a constant nonce safe.
fn derive_cipher(definition: &KeyDefinition, cluster_secret: &Secret) -> (LessSafeKey, Nonce) {
    let encoded_definition = encode_value(definition);
    let context = [&encoded_definition[..]];
    let master_key =
        Salt::new(HKDF_SHA256, DERIVATION_SALT).extract(cluster_secret.expose_value().as_bytes());
    let key = master_key.expand(&context, &AES_256_GCM).expect("HKDF can derive 32 bytes");
    (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

#[cfg(test)]
mod tests {
    use barrow_config::Right;
    use barrow_protocol::records::ClockTimes;
    use barrow_types::Timestamp;

    use super::*;

    #[test]
    fn ciphertext_is_stable_and_needs_its_definition_and_cluster_secret() {
        let definition = KeyDefinition {
            id: "vendor".into(),
            nonce: 7,
            buckets: [("masters".into(), [Right::Read].into())].into(),
            creator: "admin".into(),
            created: ClockTimes { wall: Timestamp(1), counted: Timestamp(2) },
            lifetime: Some(std::time::Duration::from_secs(3)),
        };
        let (secret, cluster_secret) = (Secret::new("secret"), Secret::new("cluster secret"));
        let ciphertext = encrypt_secret(&secret, &definition, &cluster_secret);
        // Disks store this, so every later release must derive the same key.
        assert_eq!(format!("{ciphertext:x}"), "52754b477daefb343372a3e22f221d7c14250b40f453");
        assert_eq!(decrypt_secret(&ciphertext, &definition, &cluster_secret), Some(secret));
        assert_eq!(decrypt_secret(&ciphertext, &definition, &Secret::new("another")), None);
        let extended = KeyDefinition { lifetime: None, ..definition };
        assert_eq!(decrypt_secret(&ciphertext, &extended, &cluster_secret), None);
    }
}
