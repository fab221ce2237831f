//! Receives records, and decrypts them into the caller's buffer.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::{AlertDescription, ContentType, Error, InvalidMessage};
use tokio::io::{AsyncRead, ReadBuf};

use crate::handshake::{Session, convert_error};
use crate::record::{KEY_UPDATE, MAX_RECORD_SIZE, RecordCipher, parse_record_size};
use crate::scratch::{return_scratch, take_scratch};

const NEW_SESSION_TICKET: u8 = 4;
/// The type and a length of 3 bytes.
const MESSAGE_HEADER_SIZE: usize = 4;
const MAX_MESSAGE_SIZE: usize = 64 << 10;

pub(crate) struct RecordReader {
    cipher: RecordCipher,
    /// The start of the next record.
    partial_record: Vec<u8>,
    /// The start of a handshake message that continues in the next record.
    partial_message: Vec<u8>,
    /// Plaintext that did not fit in the caller's buffer: about two records at most.
    surplus: VecDeque<u8>,
    /// The result of every read after `surplus`. It is `Ok` after the peer's `close_notify`.
    end: Option<Result<(), Arc<io::Error>>>,
    /// Set when the peer asks for a key update, which must precede the next data sent to it.
    pub is_key_update_requested: bool,
    /// The alert that describes an invalid record of the peer.
    pub fatal_alert: Option<AlertDescription>,
}

impl RecordReader {
    pub fn new(cipher: RecordCipher) -> Self {
        Self {
            cipher,
            partial_record: Vec::new(),
            partial_message: Vec::new(),
            surplus: VecDeque::new(),
            end: None,
            is_key_update_requested: false,
            fatal_alert: None,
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
            self.drain_surplus(output)?;
            if output.remaining() == 0 {
                return Poll::Ready(Ok(()));
            } else if self.end.is_some() {
                break;
            }
            let mut scratch = take_scratch();
            let progress = self.poll_records(context, socket, session, &mut scratch, output);
            return_scratch(scratch);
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

    fn drain_surplus(&mut self, output: &mut ReadBuf<'_>) -> io::Result<()> {
        let size = self.surplus.len().min(output.remaining());
        self.surplus.read_exact(output.initialize_unfilled_to(size))?;
        output.advance(size);
        if self.surplus.is_empty() {
            self.surplus = VecDeque::new();
        }
        Ok(())
    }

    /// Reads the socket once, and processes every record that is then complete.
    fn poll_records(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut (impl AsyncRead + Unpin),
        session: &mut Session,
        scratch: &mut [u8],
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // The rest stays in the socket, where it counts toward the receive window.
        let limit = scratch.len().min(output.remaining() + MAX_RECORD_SIZE);
        let start = self.partial_record.len();
        let mut input = ReadBuf::new(&mut scratch[start..limit]);
        std::task::ready!(Pin::new(socket).poll_read(context, &mut input))?;
        let end = start + input.filled().len();
        if end == start {
            const MESSAGE: &str = "the peer closed the connection without a TLS close_notify";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, MESSAGE)));
        }
        scratch[..start].copy_from_slice(&mem::take(&mut self.partial_record));
        let result = self.process_records(session, &scratch[..end], output);
        self.fatal_alert = result.as_ref().err().and_then(select_alert);
        Poll::Ready(result.map_err(convert_error))
    }

    fn process_records(
        &mut self,
        session: &mut Session,
        mut input: &[u8],
        output: &mut ReadBuf<'_>,
    ) -> Result<(), Error> {
        while self.end.is_none()
            && let Some(record_size) = parse_record_size(input)
        {
            if record_size > MAX_RECORD_SIZE {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(record) = input.split_off(..record_size) else { break };
            let size = self.cipher.get_plaintext_size(record)?;
            if self.surplus.is_empty() && size <= output.remaining() {
                let plaintext = output.initialize_unfilled_to(size);
                let data_size = self.process_record(session, record, plaintext)?;
                output.advance(data_size);
            } else {
                let mut plaintext = vec![0; size];
                let data_size = self.process_record(session, record, &mut plaintext)?;
                plaintext.truncate(data_size);
                if self.surplus.is_empty() {
                    self.surplus = plaintext.into();
                } else {
                    self.surplus.extend(plaintext);
                }
            }
        }
        if self.end.is_none() {
            self.partial_record = input.to_vec();
        }
        Ok(())
    }

    /// Returns the size of the application data that is now at the start of `plaintext`.
    fn process_record(
        &mut self,
        session: &mut Session,
        record: &[u8],
        plaintext: &mut [u8],
    ) -> Result<usize, Error> {
        let is_between_messages = self.partial_message.is_empty();
        match self.cipher.decrypt_record(record, plaintext)? {
            (ContentType::ApplicationData, data) if is_between_messages => return Ok(data.len()),
            (ContentType::Alert, &[_level, description]) => match description.into() {
                AlertDescription::CloseNotify => self.end = Some(Ok(())),
                // Java sends it ahead of `close_notify`.
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            (ContentType::Handshake, fragment @ [_, ..]) if self.cipher.is_tls13 => {
                self.process_fragment(session, fragment)?;
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("record after the handshake").into()),
        }
        Ok(0)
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
