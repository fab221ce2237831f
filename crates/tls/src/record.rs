//! Protection of one record: RFC 8446 section 5 for TLS 1.3, and RFC 5288 and 7905 for TLS 1.2.
//!
//! ```text
//! header | explicit nonce (AES-GCM in 1.2) | content | type and padding (1.3) | tag
//! ```

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::{ConnectionTrafficSecrets, ContentType, Error};

/// The content type, the version and the length of the rest.
pub(crate) const HEADER_SIZE: usize = 5;
pub(crate) const MAX_CONTENT_SIZE: usize = 16 << 10;
/// The limit of TLS 1.3, which the cipher suites of TLS 1.2 do not reach either.
pub(crate) const MAX_RECORD_SIZE: usize = HEADER_SIZE + MAX_CONTENT_SIZE + 256;
/// The handshake message type of a key update.
pub(crate) const KEY_UPDATE: u8 = 24;

/// Both versions put this in the header.
const RECORD_VERSION: [u8; 2] = [3, 3];
const EXPLICIT_NONCE_SIZE: usize = 8;
const TAG_SIZE: usize = 16;

/// Returns the size of the record at the start of `bytes`, if its header is complete.
pub(crate) fn parse_record_size(bytes: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = bytes.first_chunk::<HEADER_SIZE>()?;
    Some(HEADER_SIZE + usize::from(u16::from_be_bytes([high, low])))
}

/// The key and sequence number of one direction.
pub(crate) struct RecordCipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    explicit_nonce_size: usize,
    pub is_tls13: bool,
    /// Of the next record.
    pub sequence_number: u64,
}

/// Returns the algorithm, key and IV.
pub(crate) fn split_secrets(
    secrets: &ConnectionTrafficSecrets,
) -> Result<(&'static aead::Algorithm, &[u8], &[u8]), Error> {
    use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
    let (algorithm, key, iv) = match secrets {
        Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
        Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
        Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
        _ => return Err(Error::General("the negotiated cipher is not supported".into())),
    };
    Ok((algorithm, key.as_ref(), iv.as_ref()))
}

impl RecordCipher {
    pub fn new(
        (sequence_number, secrets): (u64, ConnectionTrafficSecrets),
        is_tls13: bool,
    ) -> Result<Self, Error> {
        let (algorithm, key, iv) = split_secrets(&secrets)?;
        let has_explicit_nonce = !is_tls13 && algorithm != &aead::CHACHA20_POLY1305;
        Ok(Self {
            key: LessSafeKey::new(UnboundKey::new(algorithm, key).expect("rustls sizes the key")),
            iv: iv.try_into().expect("rustls sizes the IV"),
            explicit_nonce_size: if has_explicit_nonce { EXPLICIT_NONCE_SIZE } else { 0 },
            is_tls13,
            sequence_number,
        })
    }

    /// Writes a record whose content is `content` followed by `suffix` to the start of `output`,
    /// and returns its size. `suffix` is left empty.
    pub fn encrypt_record(
        &mut self,
        mut content_type: ContentType,
        content: &[u8],
        suffix: &mut Vec<u8>,
        output: &mut [u8],
    ) -> Result<usize, Error> {
        if self.is_tls13 {
            suffix.push(content_type.into());
            content_type = ContentType::ApplicationData;
        }
        let plaintext_size = content.len() + suffix.len();
        let body_size = self.explicit_nonce_size + plaintext_size + TAG_SIZE;
        let (header, body) = output[..HEADER_SIZE + body_size].split_at_mut(HEADER_SIZE);
        header[0] = content_type.into();
        header[1..3].copy_from_slice(&RECORD_VERSION);
        header[3..].copy_from_slice(&(body_size as u16).to_be_bytes());

        let nonce = self.compute_nonce();
        let (explicit_nonce, body) = body.split_at_mut(self.explicit_nonce_size);
        explicit_nonce.copy_from_slice(&nonce[NONCE_LEN - self.explicit_nonce_size..]);
        let (aad, aad_size) = self.build_aad(header, plaintext_size);
        self.sequence_number += 1;
        let (nonce, aad) = (Nonce::assume_unique_for_key(nonce), Aad::from(&aad[..aad_size]));
        let (ciphertext, suffix_and_tag) = body.split_at_mut(content.len());
        self.key
            .seal_out_of_place_scatter(nonce, aad, content, ciphertext, suffix, suffix_and_tag)
            .map_err(|_| Error::EncryptError)?;
        suffix.clear();
        Ok(HEADER_SIZE + body_size)
    }

    /// Returns the size of the output that [`Self::decrypt_record`] needs for `record`.
    pub fn get_plaintext_size(&self, record: &[u8]) -> Result<usize, Error> {
        let overhead = HEADER_SIZE + self.explicit_nonce_size + TAG_SIZE;
        let size = record.len().checked_sub(overhead).ok_or(Error::DecryptError)?;
        if size > MAX_CONTENT_SIZE + usize::from(self.is_tls13) {
            return Err(Error::PeerSentOversizedRecord);
        }
        Ok(size)
    }

    /// Authenticates `record`, and returns its type and its content, which is a prefix of `output`.
    pub fn decrypt_record<'a>(
        &mut self,
        record: &[u8],
        output: &'a mut [u8],
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let (header, body) = record.split_at(HEADER_SIZE);
        let (explicit_nonce, body) = body.split_at(self.explicit_nonce_size);
        let (ciphertext, tag) = body.split_at(output.len());
        let mut nonce = self.compute_nonce();
        nonce[NONCE_LEN - self.explicit_nonce_size..].copy_from_slice(explicit_nonce);
        let (aad, aad_size) = self.build_aad(header, output.len());
        self.sequence_number += 1;
        let (nonce, aad) = (Nonce::assume_unique_for_key(nonce), Aad::from(&aad[..aad_size]));
        self.key
            .open_separate_gather(nonce, aad, ciphertext, tag, output)
            .map_err(|_| Error::DecryptError)?;
        if !self.is_tls13 {
            return Ok((header[0].into(), output));
        }
        let type_index = (output.iter().rposition(|&byte| byte != 0))
            .ok_or(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((output[type_index].into(), &output[..type_index]))
    }

    fn compute_nonce(&self) -> [u8; NONCE_LEN] {
        let padded_number = u128::from(self.sequence_number).to_be_bytes();
        std::array::from_fn(|index| self.iv[index] ^ padded_number[16 - NONCE_LEN + index])
    }

    /// Returns the additional authenticated data and its size.
    fn build_aad(&self, header: &[u8], plaintext_size: usize) -> ([u8; 13], usize) {
        let mut aad = [0; 13];
        if self.is_tls13 {
            aad[..HEADER_SIZE].copy_from_slice(header);
            return (aad, HEADER_SIZE);
        }
        aad[..8].copy_from_slice(&self.sequence_number.to_be_bytes());
        aad[8..11].copy_from_slice(&header[..3]);
        aad[11..].copy_from_slice(&(plaintext_size as u16).to_be_bytes());
        (aad, aad.len())
    }
}
