//! The ciphers of the record layer, from the library that is faster on this CPU.
//!
//! With AVX-512, the AES-GCM of `aws-lc-rs` takes half the time of `ring`'s. Without, it takes twice
//! the time, because only `ring` has a kernel for 256-bit vectors. See `journal/tls.md`.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring;

pub(crate) const NONCE_SIZE: usize = 12;
pub(crate) const TAG_SIZE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Algorithm {
    Aes128Gcm,
    Aes256Gcm,
    Chacha20Poly1305,
}

pub(crate) enum AeadKey {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

/// Creates a key of `$library`. The two have the same API.
macro_rules! create_key {
    ($library:ident, $algorithm:expr, $key:expr) => {{
        let algorithm = match $algorithm {
            Algorithm::Aes128Gcm => &$library::AES_128_GCM,
            Algorithm::Aes256Gcm => &$library::AES_256_GCM,
            Algorithm::Chacha20Poly1305 => &$library::CHACHA20_POLY1305,
        };
        let key = $library::UnboundKey::new(algorithm, $key).expect("rustls sizes the key");
        $library::LessSafeKey::new(key)
    }};
}

/// Calls `$method` of the library's key with a nonce, additional data and `$arguments`.
macro_rules! call_key {
    ($library:ident, $key:ident.$method:ident($nonce:expr, $aad:expr, $($arguments:expr),*)) => {{
        let nonce = $library::Nonce::assume_unique_for_key($nonce);
        $key.$method(nonce, $library::Aad::from($aad), $($arguments),*).ok()
    }};
}

fn has_avx512_aes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("vaes")
        }
        _ => false,
    }
}

impl AeadKey {
    pub fn new(algorithm: Algorithm, key: &[u8]) -> Self {
        if has_avx512_aes() {
            Self::AwsLc(create_key!(aws_lc, algorithm, key))
        } else {
            Self::Ring(Box::new(create_key!(ring, algorithm, key)))
        }
    }

    /// Encrypts `content` in place, and returns its tag.
    pub fn encrypt_content(
        &self,
        nonce: [u8; NONCE_SIZE],
        aad: &[u8],
        content: &mut [u8],
    ) -> Option<[u8; TAG_SIZE]> {
        match self {
            Self::AwsLc(key) => {
                let tag = call_key!(aws_lc, key.seal_in_place_separate_tag(nonce, aad, content))?;
                tag.as_ref().try_into().ok()
            }
            Self::Ring(key) => {
                let tag = call_key!(ring, key.seal_in_place_separate_tag(nonce, aad, content))?;
                tag.as_ref().try_into().ok()
            }
        }
    }

    /// Decrypts the ciphertext and tag `buffer[offset..]` to the start of `buffer`, and returns the
    /// plaintext. Returns `None` if the tag does not match.
    pub fn decrypt_content<'a>(
        &self,
        nonce: [u8; NONCE_SIZE],
        aad: &[u8],
        buffer: &'a mut [u8],
        offset: usize,
    ) -> Option<&'a mut [u8]> {
        match self {
            Self::AwsLc(key) => call_key!(aws_lc, key.open_within(nonce, aad, buffer, offset..)),
            Self::Ring(key) => call_key!(ring, key.open_within(nonce, aad, buffer, offset..)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other tests use only the library that this CPU selects.
    #[test]
    fn each_library_decrypts_the_records_of_the_other_and_refuses_damaged_ones() {
        use Algorithm::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        for (algorithm, key_size) in [(Aes128Gcm, 16), (Aes256Gcm, 32), (Chacha20Poly1305, 32)] {
            let (key, nonce) = (&[7; 32][..key_size], [9; NONCE_SIZE]);
            let aws_lc = AeadKey::AwsLc(create_key!(aws_lc, algorithm, key));
            let ring = AeadKey::Ring(Box::new(create_key!(ring, algorithm, key)));
            for (sender, receiver) in [(&aws_lc, &ring), (&ring, &aws_lc)] {
                for size in [0, 1, 1000, 16_385] {
                    let plaintext: Vec<_> = (0..size).map(|offset| offset as u8).collect();
                    let mut content = plaintext.clone();
                    let tag = sender.encrypt_content(nonce, b"aad", &mut content).unwrap();
                    let mut record = [&[0; 5][..], &content, &tag].concat();
                    let mut damaged = record.clone();
                    damaged[5] ^= 1;
                    assert_eq!(receiver.decrypt_content(nonce, b"aad", &mut damaged, 5), None);
                    let decrypted = receiver.decrypt_content(nonce, b"aad", &mut record, 5);
                    assert_eq!(decrypted.unwrap(), plaintext, "{algorithm:?}, size {size}");
                }
            }
        }
    }
}
