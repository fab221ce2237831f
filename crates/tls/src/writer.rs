//! Encrypts the caller's slices into a batch of records, and sends it with one system call.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::iter::{self, Peekable};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use barrow_buffer::AlignedBuffer;
use rustls::{AlertDescription, ContentType, Error};
use tokio::io::AsyncWrite;

use crate::handshake::Session;
use crate::record::{KEY_UPDATE, MAX_CONTENT_SIZE, MAX_RECORD_SIZE, RecordCipher};

/// The most ciphertext in one system call.
const BATCH_SIZE: usize = 256 << 10;
/// A key update that asks for none in return.
const KEY_UPDATE_MESSAGE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];
/// A last message may exceed the limit, which RFC 9325 recommends but does not require, by this
/// factor. With AES-GCM that is 128 TiB, more than any object, at an attacker's advantage of 2^-43.
const TLS12_OVERRUN_FACTOR: u64 = 512;
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

thread_local! {
    /// The connections of a thread share it, so it stays in the CPU cache and idle ones have none.
    static SPARE_BUFFER: Cell<Option<AlignedBuffer>> = const { Cell::new(None) };
}

/// Encrypted records, and the range of them that the socket has not accepted.
struct Batch {
    buffer: AlignedBuffer,
    unsent: Range<usize>,
}

pub(crate) struct RecordWriter {
    pub cipher: RecordCipher,
    batch: Option<Batch>,
    /// Set by the last alert, after which nothing may be sent.
    pub is_closed: bool,
}

impl RecordWriter {
    pub fn new(cipher: RecordCipher) -> Self {
        Self { cipher, batch: None, is_closed: false }
    }

    /// Queues as much of `slices` as fits in the batch, and returns that size.
    pub fn queue_data(
        &mut self,
        session: &mut Session,
        slices: &[IoSlice],
    ) -> Result<usize, Error> {
        let factor = if self.cipher.is_tls13 { 1 } else { TLS12_OVERRUN_FACTOR };
        let record_limit = session.get_record_limit().saturating_mul(factor);
        let mut slices =
            slices.iter().map(|slice| &**slice).filter(|slice| !slice.is_empty()).peekable();
        let mut queued_size = 0;
        while slices.peek().is_some() && self.has_space_for_record() {
            // The key update is itself a record of the old key.
            if self.cipher.sequence_number + 1 >= record_limit {
                self.queue_key_update(session)?;
            }
            queued_size += self.queue_record(ContentType::ApplicationData, &mut slices)?;
        }
        Ok(queued_size)
    }

    pub fn queue_key_update(&mut self, session: &mut Session) -> Result<(), Error> {
        let next_cipher = session.derive_write_cipher()?;
        self.queue_message(ContentType::Handshake, &KEY_UPDATE_MESSAGE)?;
        self.cipher = next_cipher;
        Ok(())
    }

    /// Queues `fatal_alert`, or else `close_notify`.
    pub fn queue_last_alert(&mut self, fatal_alert: Option<AlertDescription>) -> Result<(), Error> {
        self.is_closed = true;
        let level = if fatal_alert.is_some() { FATAL_LEVEL } else { WARNING_LEVEL };
        let description = fatal_alert.unwrap_or(AlertDescription::CloseNotify);
        self.queue_message(ContentType::Alert, &[level, description.into()])
    }

    /// The size limit of a record leaves space for a key update ahead of one without padding.
    fn has_space_for_record(&self) -> bool {
        self.batch
            .as_ref()
            .is_none_or(|batch| batch.unsent.end + MAX_RECORD_SIZE <= batch.buffer.len())
    }

    fn queue_message(&mut self, content_type: ContentType, message: &[u8]) -> Result<(), Error> {
        self.queue_record(content_type, &mut iter::once(message).peekable()).map(drop)
    }

    /// Moves the first bytes of `slices` into one record, and returns their number.
    fn queue_record<'a>(
        &mut self,
        content_type: ContentType,
        slices: &mut Peekable<impl Iterator<Item = &'a [u8]>>,
    ) -> Result<usize, Error> {
        let Batch { buffer, unsent } = self.batch.get_or_insert_with(|| Batch {
            buffer: SPARE_BUFFER.take().unwrap_or_else(|| AlignedBuffer::allocate(BATCH_SIZE)),
            unsent: 0..0,
        });
        let record = &mut buffer[unsent.end..];
        let content = &mut record[self.cipher.get_content_offset()..][..MAX_CONTENT_SIZE];
        let mut content_size = 0;
        while content_size < MAX_CONTENT_SIZE
            && let Some(slice) = slices.peek_mut()
        {
            let (copied, rest) = slice.split_at(slice.len().min(MAX_CONTENT_SIZE - content_size));
            content[content_size..][..copied.len()].copy_from_slice(copied);
            content_size += copied.len();
            *slice = rest;
            slices.next_if(|slice| slice.is_empty());
        }
        unsent.end += self.cipher.encrypt_record(content_type, content_size, record)?;
        Ok(content_size)
    }

    /// Sends the queued records. Until it is ready, the connection keeps their buffer.
    pub fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        while let Some(Batch { buffer, unsent }) = &mut self.batch
            && unsent.start < unsent.end
        {
            match ready!(Pin::new(&mut *socket).poll_write(context, &buffer[unsent.clone()]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => unsent.start += byte_count,
            }
        }
        if let Some(batch) = self.batch.take() {
            SPARE_BUFFER.set(Some(batch.buffer));
        }
        Poll::Ready(Ok(()))
    }
}
