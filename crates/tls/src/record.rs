//! Protection of one record: RFC 8446 section 5 for TLS 1.3, and RFC 5288 and 7905 for TLS 1.2.
//!
//! ```text
//! header | explicit nonce (AES-GCM in 1.2) | content | type and padding (1.3) | tag
//! ```

use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage};

use crate::aead::{AeadKey, Algorithm, NONCE_SIZE, TAG_SIZE};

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

/// Returns the size of the record at the start of `bytes`, if its header is complete.
pub(crate) fn parse_record_size(bytes: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = bytes.first_chunk::<HEADER_SIZE>()?;
    Some(HEADER_SIZE + usize::from(u16::from_be_bytes([high, low])))
}

/// The key and sequence number of one direction.
pub(crate) struct RecordCipher {
    key: AeadKey,
    iv: [u8; NONCE_SIZE],
    explicit_nonce_size: usize,
    pub is_tls13: bool,
    /// Of the next record.
    pub sequence_number: u64,
}

/// Returns the algorithm, key and IV.
pub(crate) fn split_secrets(
    secrets: &ConnectionTrafficSecrets,
) -> Result<(Algorithm, &[u8], &[u8]), Error> {
    use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
    let (algorithm, key, iv) = match secrets {
        Aes128Gcm { key, iv } => (Algorithm::Aes128Gcm, key, iv),
        Aes256Gcm { key, iv } => (Algorithm::Aes256Gcm, key, iv),
        Chacha20Poly1305 { key, iv } => (Algorithm::Chacha20Poly1305, key, iv),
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
        let has_explicit_nonce = !is_tls13 && algorithm != Algorithm::Chacha20Poly1305;
        Ok(Self {
            key: AeadKey::new(algorithm, key),
            iv: iv.try_into().expect("rustls sizes the IV"),
            explicit_nonce_size: if has_explicit_nonce { EXPLICIT_NONCE_SIZE } else { 0 },
            is_tls13,
            sequence_number,
        })
    }

    /// Returns the offset of the content in a record.
    pub fn get_content_offset(&self) -> usize {
        HEADER_SIZE + self.explicit_nonce_size
    }

    /// Completes the record at the start of `buffer`, whose `content_size` bytes of content are at
    /// their offset, and returns its size.
    pub fn encrypt_record(
        &mut self,
        mut content_type: ContentType,
        content_size: usize,
        buffer: &mut [u8],
    ) -> Result<usize, Error> {
        let plaintext_size = content_size + usize::from(self.is_tls13);
        let body_size = self.explicit_nonce_size + plaintext_size + TAG_SIZE;
        let (header, body) = buffer[..HEADER_SIZE + body_size].split_at_mut(HEADER_SIZE);
        let (explicit_nonce, body) = body.split_at_mut(self.explicit_nonce_size);
        let (plaintext, tag) = body.split_at_mut(plaintext_size);
        if self.is_tls13 {
            plaintext[content_size] = content_type.into();
            content_type = ContentType::ApplicationData;
        }
        header[0] = content_type.into();
        header[1..3].copy_from_slice(&RECORD_VERSION);
        header[3..].copy_from_slice(&(body_size as u16).to_be_bytes());

        let nonce = self.compute_nonce();
        explicit_nonce.copy_from_slice(&nonce[NONCE_SIZE - self.explicit_nonce_size..]);
        let (aad, aad_size) = self.build_aad(header, plaintext_size);
        self.sequence_number += 1;
        let computed_tag = self.key.encrypt_content(nonce, &aad[..aad_size], plaintext);
        tag.copy_from_slice(&computed_tag.ok_or(Error::EncryptError)?);
        Ok(HEADER_SIZE + body_size)
    }

    /// Authenticates the record `buffer[record_offset..]`, and returns its type and its content,
    /// which is then at the start of `buffer`.
    pub fn decrypt_record<'a>(
        &mut self,
        buffer: &'a mut [u8],
        record_offset: usize,
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let ciphertext_offset = record_offset + self.get_content_offset();
        let plaintext_size =
            buffer.len().checked_sub(ciphertext_offset + TAG_SIZE).ok_or(Error::DecryptError)?;
        if plaintext_size > MAX_CONTENT_SIZE + usize::from(self.is_tls13) {
            return Err(Error::PeerSentOversizedRecord);
        }
        let (header, explicit_nonce) =
            buffer[record_offset..ciphertext_offset].split_at(HEADER_SIZE);
        let outer_type = header[0].into();
        if self.is_tls13 && outer_type != ContentType::ApplicationData {
            return Err(InvalidMessage::UnexpectedMessage("outer record type").into());
        }
        let mut nonce = self.compute_nonce();
        nonce[NONCE_SIZE - self.explicit_nonce_size..].copy_from_slice(explicit_nonce);
        let (aad, aad_size) = self.build_aad(header, plaintext_size);
        self.sequence_number += 1;
        let plaintext =
            (self.key.decrypt_content(nonce, &aad[..aad_size], buffer, ciphertext_offset))
                .ok_or(Error::DecryptError)?;
        if !self.is_tls13 {
            return Ok((outer_type, plaintext));
        }
        let type_index = (plaintext.iter().rposition(|&byte| byte != 0))
            .ok_or(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[type_index].into(), &plaintext[..type_index]))
    }

    fn compute_nonce(&self) -> [u8; NONCE_SIZE] {
        let padded_number = u128::from(self.sequence_number).to_be_bytes();
        std::array::from_fn(|index| self.iv[index] ^ padded_number[16 - NONCE_SIZE + index])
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
