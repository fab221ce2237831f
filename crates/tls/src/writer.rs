//! Encrypts the caller's slices into a batch of records, and sends it with one system call.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use barrow_buffer::AlignedBuffer;
use rustls::{AlertDescription, ContentType, Error};
use tokio::io::AsyncWrite;

use crate::handshake::Session;
use crate::record::{KEY_UPDATE, MAX_CONTENT_SIZE, MAX_RECORD_SIZE, RecordCipher};
use crate::scratch::{return_scratch, take_scratch};

/// Short slices, up to this total, are copied into the record of the slice before them.
const MAX_SUFFIX_SIZE: usize = 1 << 10;
/// A key update that asks for none in return.
const KEY_UPDATE_MESSAGE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

/// Encrypted records, and the range of them that the socket has not accepted.
struct Batch {
    buffer: AlignedBuffer,
    unsent: Range<usize>,
}

pub(crate) struct RecordWriter {
    cipher: RecordCipher,
    batch: Option<Batch>,
    /// Empty between records.
    suffix: Vec<u8>,
    /// Set by the last alert, after which nothing may be sent.
    pub is_closed: bool,
}

impl RecordWriter {
    pub fn new(cipher: RecordCipher) -> Self {
        Self { cipher, batch: None, suffix: Vec::new(), is_closed: false }
    }

    /// Queues as much of `slices` as fits in the batch, and returns that size.
    pub fn queue_data(
        &mut self,
        session: &mut Session,
        slices: &[IoSlice],
    ) -> Result<usize, Error> {
        let record_limit = session.get_record_limit();
        let mut slices = slices.iter().filter(|slice| !slice.is_empty()).peekable();
        let (mut rest, mut total_size): (&[u8], _) = (&[], 0);
        while self.has_room_for_record() {
            if rest.is_empty() {
                let Some(slice) = slices.next() else { break };
                rest = slice;
            }
            // The key update is itself a record of the old key.
            if self.cipher.sequence_number + 1 >= record_limit {
                self.queue_key_update(session)?;
            }
            let content;
            (content, rest) = rest.split_at(rest.len().min(MAX_CONTENT_SIZE));
            let suffix_limit = MAX_SUFFIX_SIZE.min(MAX_CONTENT_SIZE - content.len());
            while let Some(slice) =
                slices.next_if(|slice| self.suffix.len() + slice.len() <= suffix_limit)
            {
                self.suffix.extend_from_slice(slice);
            }
            total_size += content.len() + self.suffix.len();
            self.queue_record(ContentType::ApplicationData, content)?;
        }
        Ok(total_size)
    }

    pub fn queue_key_update(&mut self, session: &mut Session) -> Result<(), Error> {
        let next_cipher = session.derive_write_cipher()?;
        self.queue_record(ContentType::Handshake, &KEY_UPDATE_MESSAGE)?;
        self.cipher = next_cipher;
        Ok(())
    }

    /// Queues `fatal_alert`, or else `close_notify`.
    pub fn queue_last_alert(&mut self, fatal_alert: Option<AlertDescription>) -> Result<(), Error> {
        self.is_closed = true;
        let level = if fatal_alert.is_some() { FATAL_LEVEL } else { WARNING_LEVEL };
        let description = fatal_alert.unwrap_or(AlertDescription::CloseNotify);
        self.queue_record(ContentType::Alert, &[level, description.into()])
    }

    /// The size limit of a record leaves room for a key update ahead of one without padding.
    fn has_room_for_record(&self) -> bool {
        self.batch
            .as_ref()
            .is_none_or(|batch| batch.unsent.end + MAX_RECORD_SIZE <= batch.buffer.len())
    }

    fn queue_record(&mut self, content_type: ContentType, content: &[u8]) -> Result<(), Error> {
        let Batch { buffer, unsent } =
            self.batch.get_or_insert_with(|| Batch { buffer: take_scratch(), unsent: 0..0 });
        let output = &mut buffer[unsent.end..];
        unsent.end +=
            self.cipher.encrypt_record(content_type, content, &mut self.suffix, output)?;
        Ok(())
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
            return_scratch(batch.buffer);
        }
        Poll::Ready(Ok(()))
    }
}
