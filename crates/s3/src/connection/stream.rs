//! The stream under hyper, with the controls that hyper does not offer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::ConnectionState;

/// Sends a requested `100 Continue` ahead of the next read or write, and reports each write and flush.
pub(crate) struct ClientStream<'a, S> {
    stream: S,
    state: &'a ConnectionState,
    /// The rest of a `100 Continue`.
    unsent: &'static [u8],
    restored_input: Bytes,
    needs_new_keys: fn(&S) -> bool,
}

impl<'a, S: AsyncWrite + Unpin> ClientStream<'a, S> {
    pub fn new(stream: S, state: &'a ConnectionState, needs_new_keys: fn(&S) -> bool) -> Self {
        Self { stream, state, unsent: b"", restored_input: Bytes::new(), needs_new_keys }
    }

    /// Makes the next reads return `input` again.
    pub fn restore_input(&mut self, input: &[u8]) {
        self.restored_input = [input, &self.restored_input].concat().into();
    }

    /// Returns the stream once no `100 Continue` is outstanding.
    fn poll_stream(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Pin<&mut S>>> {
        if self.state.needs_continue.swap(false, Relaxed) {
            self.unsent = b"HTTP/1.1 100 Continue\r\n\r\n";
        }
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.unsent = &self.unsent[byte_count..],
            }
        }
        Poll::Ready(Ok(Pin::new(&mut self.stream)))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for ClientStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.restored_input.is_empty() {
            return ready!(self.poll_stream(context))?.poll_read(context, buffer);
        }
        let length = self.restored_input.len().min(buffer.remaining());
        buffer.put_slice(&self.restored_input.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ClientStream<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = ready!(self.poll_stream(context))?;
        let written_bytes = ready!(stream.poll_write_vectored(context, buffers))?;
        let offered_bytes: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        self.state.download.record_write(offered_bytes - written_bytes);
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = ready!(self.poll_stream(context))?.poll_flush(context);
        self.state.needs_new_keys.store((self.needs_new_keys)(&self.stream), Relaxed);
        result.map_ok(|()| self.state.record_flush())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
