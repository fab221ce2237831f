//! The two directions of a connection while a stream uses it.
//!
//! A connection is released for reuse once both halves have finished. Dropping an unfinished half
//! closes it, because its position in the byte stream is unknown. Cancellation therefore needs no
//! other handling.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use barrow_buffer::PipedPages;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use super::connection::{BufferedSocket, Connection};

struct ActiveConnection {
    connection: Connection,
    /// `None` after a failed write.
    release_connection: Option<Box<dyn FnOnce(Connection) + Send>>,
    /// The task that last waited on each half.
    wakers: [Waker; 2],
    unfinished_count: usize,
}

pub(super) struct Half {
    /// `None` once the connection is closed.
    shared: Arc<Mutex<Option<ActiveConnection>>>,
    index: usize,
    is_finished: bool,
}

pub(super) fn split_connection(
    connection: Connection,
    release_connection: impl FnOnce(Connection) + Send + 'static,
) -> [Half; 2] {
    let shared = Arc::new(Mutex::new(Some(ActiveConnection {
        connection,
        release_connection: Some(Box::new(release_connection)),
        wakers: [Waker::noop().clone(), Waker::noop().clone()],
        unfinished_count: 2,
    })));
    [0, 1].map(|index| Half { shared: shared.clone(), index, is_finished: false })
}

impl Half {
    /// Records that the end marker has passed in this direction.
    pub(super) fn finish_direction(mut self) {
        self.is_finished = true;
    }

    /// Ends this direction after a failed write. The connection is not reused, but the other half
    /// can still read what has arrived, such as the peer's reason for the reset.
    pub(super) fn fail_direction(self) {
        if let Some(active) = &mut *self.shared.lock() {
            active.release_connection = None;
        }
        self.finish_direction();
    }

    pub(super) fn is_plain(&self) -> bool {
        let shared = self.shared.lock();
        shared
            .as_ref()
            .is_some_and(|active| active.connection.socket.get_ref().as_plain().is_some())
    }

    /// Writes all of `pages` to a plain connection.
    pub(super) async fn splice_pages(&mut self, mut pages: PipedPages) -> io::Result<()> {
        let mut poll_splice = |socket: Pin<&mut BufferedSocket>, context: &mut Context<'_>| {
            let socket =
                BufferedSocket::get_ref(&socket).as_plain().ok_or(io::ErrorKind::Unsupported)?;
            while !pages.is_empty() {
                ready!(socket.poll_write_ready(context))?;
                match socket.try_io(Interest::WRITABLE, || pages.splice_into(socket)) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    result => result?,
                }
            }
            Poll::Ready(Ok(()))
        };
        poll_fn(|context| self.poll_socket(context, &mut poll_splice)).await
    }

    fn poll_socket<T>(
        &self,
        context: &mut Context<'_>,
        operation: impl FnOnce(Pin<&mut BufferedSocket>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let Some(active) = &mut *self.shared.lock() else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        };
        let poll = operation(Pin::new(&mut active.connection.socket), context);
        if poll.is_pending() {
            active.wakers[self.index].clone_from(context.waker());
        }
        poll
    }
}

impl Drop for Half {
    fn drop(&mut self) {
        let ended = self.shared.lock().take_if(|active| {
            active.unfinished_count -= 1;
            active.unfinished_count == 0 || !self.is_finished
        });
        match ended {
            Some(active) if self.is_finished => {
                if let Some(release_connection) = active.release_connection {
                    release_connection(active.connection);
                }
            }
            Some(active) => active.wakers[1 - self.index].wake_by_ref(),
            None => {}
        }
    }
}

impl AsyncRead for Half {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_socket(context, |socket, context| socket.poll_read(context, buffer))
    }
}

impl AsyncWrite for Half {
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
        self.poll_socket(context, |socket, context| socket.poll_write_vectored(context, slices))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_socket(context, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_socket(context, AsyncWrite::poll_shutdown)
    }
}
