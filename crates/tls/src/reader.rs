//! Receives records, and decrypts them within the caller's buffer.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use rustls::{AlertDescription, ContentType, Error, InvalidMessage, PeerMisbehaved};
use tokio::io::{AsyncRead, ReadBuf};

use crate::handshake::{Session, convert_error};
use crate::record::{KEY_UPDATE, MAX_RECORD_SIZE, RecordCipher, parse_record_size};

const NEW_SESSION_TICKET: u8 = 4;
/// The type and a length of 3 bytes.
const MESSAGE_HEADER_SIZE: usize = 4;
const MAX_MESSAGE_SIZE: usize = 64 << 10;
/// Empty records, key updates and warnings cost CPU time without giving the caller a byte. rustls
/// and BoringSSL accept as many of the first two kinds in a row.
const MAX_RECORDS_WITHOUT_DATA: u8 = 32;

pub(crate) struct RecordReader {
    pub cipher: RecordCipher,
    /// The number of records since the last byte of application data.
    records_without_data: u8,
    /// The start of the next record.
    partial_record: Vec<u8>,
    /// The start of a handshake message that continues in the next record.
    partial_message: Vec<u8>,
    /// Plaintext that did not fit in the caller's buffer: less than two records.
    surplus: Bytes,
    /// The result of every read after `surplus`. It is `Ok` after the peer's `close_notify`.
    end: Option<Result<(), Arc<io::Error>>>,
    /// Set when the peer asks for a key update, which must precede the next data sent to it.
    pub is_key_update_requested: bool,
    /// The alert that describes an invalid record of the peer.
    pub fatal_alert: Option<AlertDescription>,
    /// Set by the peer's fatal alert, after which nothing may be sent to it.
    pub is_aborted_by_peer: bool,
}

impl RecordReader {
    pub fn new(cipher: RecordCipher) -> Self {
        Self {
            cipher,
            records_without_data: 0,
            partial_record: Vec::new(),
            partial_message: Vec::new(),
            surplus: Bytes::new(),
            end: None,
            is_key_update_requested: false,
            fatal_alert: None,
            is_aborted_by_peer: false,
        }
    }

    /// Fills `output` with as much as has arrived. hyper sizes its buffer by how full reads are.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut (impl AsyncRead + Unpin),
        session: &mut Session,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = output.remaining();
        loop {
            let size = self.surplus.len().min(output.remaining());
            output.put_slice(&self.surplus.split_to(size));
            if output.remaining() == 0 {
                return Poll::Ready(Ok(()));
            } else if self.end.is_some() {
                break;
            }
            let progress = if output.remaining() >= MAX_RECORD_SIZE {
                self.poll_records(context, socket, session, output)
            } else {
                let mut storage = [const { MaybeUninit::uninit() }; 2 * MAX_RECORD_SIZE];
                let mut buffer =
                    ReadBuf::uninit(&mut storage[..output.remaining() + MAX_RECORD_SIZE]);
                let progress = self.poll_records(context, socket, session, &mut buffer);
                let (head, rest) =
                    buffer.filled().split_at(buffer.filled().len().min(output.remaining()));
                output.put_slice(head);
                self.surplus = Bytes::copy_from_slice(rest);
                progress
            };
            match progress {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => self.end = Some(Err(Arc::new(error))),
                Poll::Pending => break,
            }
        }
        match self.end.clone() {
            _ if output.remaining() < capacity => Poll::Ready(Ok(())),
            Some(end) => Poll::Ready(end.map_err(|error| io::Error::new(error.kind(), error))),
            None => Poll::Pending,
        }
    }

    /// Reads the socket once into `buffer`, which has space for a record, and leaves only
    /// authenticated application data filled.
    fn poll_records(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut (impl AsyncRead + Unpin),
        session: &mut Session,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        buffer.put_slice(&self.partial_record);
        let progress = Pin::new(socket).poll_read(context, buffer);
        let input = &mut buffer.filled_mut()[start..];
        let mut data_size = 0;
        let progress = progress.map(|result| {
            result?;
            if input.len() == self.partial_record.len() {
                const MESSAGE: &str = "the peer closed the connection without a TLS close_notify";
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, MESSAGE));
            }
            let result = self.process_records(session, input, &mut data_size);
            self.fatal_alert = result.as_ref().err().and_then(select_alert);
            self.is_aborted_by_peer = matches!(result, Err(Error::AlertReceived(_)));
            result.map_err(convert_error)
        });
        buffer.set_filled(start + data_size);
        progress
    }

    /// Collects the application data of the complete records of `input` in `input[..data_size]`.
    /// That is valid also after an error.
    fn process_records(
        &mut self,
        session: &mut Session,
        input: &mut [u8],
        data_size: &mut usize,
    ) -> Result<(), Error> {
        let mut offset = 0;
        while self.end.is_none()
            && let Some(record_size) = parse_record_size(&input[offset..])
        {
            if record_size > MAX_RECORD_SIZE {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(buffer) = input.get_mut(*data_size..offset + record_size) else { break };
            let (content_type, content) =
                self.cipher.decrypt_record(buffer, offset - *data_size)?;
            self.records_without_data += 1;
            if content_type != ContentType::ApplicationData || !self.partial_message.is_empty() {
                self.process_control_record(session, content_type, content)?;
            } else if !content.is_empty() {
                *data_size += content.len();
                self.records_without_data = 0;
            }
            if self.records_without_data > MAX_RECORDS_WITHOUT_DATA && self.end.is_none() {
                return Err(PeerMisbehaved::TooManyEmptyFragments.into());
            }
            offset += record_size;
        }
        self.partial_record =
            if self.end.is_none() { input[offset..].to_vec() } else { Vec::new() };
        Ok(())
    }

    fn process_control_record(
        &mut self,
        session: &mut Session,
        content_type: ContentType,
        content: &[u8],
    ) -> Result<(), Error> {
        match (content_type, content) {
            (ContentType::Alert, &[_level, description]) => match description.into() {
                AlertDescription::CloseNotify => self.end = Some(Ok(())),
                // Java sends it ahead of `close_notify`.
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            (ContentType::Handshake, [_, ..]) if self.cipher.is_tls13 => {
                self.process_fragment(session, content)?;
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("record after the handshake").into()),
        }
        Ok(())
    }

    /// Processes the handshake messages that `fragment` completes.
    fn process_fragment(&mut self, session: &mut Session, fragment: &[u8]) -> Result<(), Error> {
        self.partial_message.extend(fragment);
        while let &[message_type, high, middle, low, ref rest @ ..] = &self.partial_message[..] {
            let body_size = u32::from_be_bytes([0, high, middle, low]) as usize;
            if body_size > MAX_MESSAGE_SIZE {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            } else if body_size > rest.len() {
                break;
            }
            match (message_type, body_size, rest) {
                // It must end its record, because the next record has the new key.
                (KEY_UPDATE, 1, &[request @ (0 | 1)]) => {
                    self.cipher = session.derive_read_cipher()?;
                    self.is_key_update_requested |= request == 1;
                }
                (NEW_SESSION_TICKET, ..) if matches!(session, Session::Client(_)) => {}
                _ => return Err(InvalidMessage::UnexpectedMessage("handshake message").into()),
            }
            self.partial_message.drain(..MESSAGE_HEADER_SIZE + body_size);
        }
        Ok(())
    }
}

fn select_alert(error: &Error) -> Option<AlertDescription> {
    match error {
        Error::AlertReceived(_) => None,
        Error::DecryptError => Some(AlertDescription::BadRecordMac),
        Error::PeerSentOversizedRecord => Some(AlertDescription::RecordOverflow),
        _ => Some(AlertDescription::UnexpectedMessage),
    }
}
