//! An established TLS connection.

use std::io::{self, IoSlice};
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, Error, ExtractedSecrets, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::handshake::{Session, convert_error, run_client, run_server};
use crate::reader::RecordReader;
use crate::writer::RecordWriter;

/// A TLS 1.2 session asks for its replacement at this fraction of the record limit, which leaves the
/// rest to its last message. With AES-GCM that is after at most 1 GiB in either direction.
const TLS12_REPLACEMENT_DIVISOR: u64 = 256;

/// A write may leave records queued, so the caller must flush. A read never writes the socket, so
/// the two directions can belong to different tasks.
pub struct TlsStream<S> {
    socket: S,
    session: Session,
    reader: RecordReader,
    writer: RecordWriter,
    channel_binding: [u8; 32],
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    /// `config` is from [`create_client_config`](crate::create_client_config).
    pub async fn connect(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
        mut socket: S,
    ) -> io::Result<Self> {
        let (session, secrets) = Box::pin(run_client(config, name, &mut socket)).await?;
        Self::new(socket, session, secrets).map_err(convert_error)
    }

    /// `config` is from [`create_server_config`](crate::create_server_config).
    pub async fn accept(config: Arc<ServerConfig>, mut socket: S) -> io::Result<Self> {
        let (session, secrets) = Box::pin(run_server(config, &mut socket)).await?;
        Self::new(socket, session, secrets).map_err(convert_error)
    }

    fn new(socket: S, session: Session, secrets: ExtractedSecrets) -> Result<Self, Error> {
        let channel_binding = session.compute_channel_binding(&secrets)?;
        let reader = RecordReader::new(session.create_cipher(secrets.rx)?);
        let writer = RecordWriter::new(session.create_cipher(secrets.tx)?);
        Ok(Self { socket, session, reader, writer, channel_binding })
    }

    pub fn get_socket(&self) -> &S {
        &self.socket
    }

    /// Whether the caller should end this connection after its current message. TLS 1.2 cannot
    /// change keys, so only a new connection keeps a key within its cipher's record limit.
    pub fn needs_replacement(&self) -> bool {
        let threshold = self.session.get_record_limit() / TLS12_REPLACEMENT_DIVISOR;
        let ciphers = [&self.reader.cipher, &self.writer.cipher];
        ciphers.iter().any(|cipher| !cipher.is_tls13 && cipher.sequence_number >= threshold)
    }

    /// Returns a value that, in TLS 1.3, only the two ends of this session have.
    pub fn get_channel_binding(&self) -> [u8; 32] {
        self.channel_binding
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, session, reader, .. } = self.get_mut();
        reader.poll_read(context, socket, session, output)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, session, reader, writer, .. } = self.get_mut();
        if writer.is_closed || reader.fatal_alert.is_some() || reader.is_aborted_by_peer {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(writer.poll_send(context, socket))?;
        if mem::take(&mut reader.is_key_update_requested) {
            writer.queue_key_update(session).map_err(convert_error)?;
        }
        let queued_size = writer.queue_data(session, slices).map_err(convert_error)?;
        // What the socket does not accept now is sent by the next write or flush.
        let _ = writer.poll_send(context, socket)?;
        Poll::Ready(Ok(queued_size))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, writer, .. } = self.get_mut();
        ready!(writer.poll_send(context, socket))?;
        Pin::new(socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, reader, writer, .. } = self.get_mut();
        if reader.is_aborted_by_peer {
            return Pin::new(socket).poll_shutdown(context);
        } else if !writer.is_closed {
            ready!(writer.poll_send(context, socket))?;
            writer.queue_last_alert(reader.fatal_alert).map_err(convert_error)?;
        }
        ready!(writer.poll_send(context, socket))?;
        Pin::new(socket).poll_shutdown(context)
    }
}
