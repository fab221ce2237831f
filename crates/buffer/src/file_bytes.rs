//! Bytes of a file that can reach a socket without being copied.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, PipeReader, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use rustix::io::Errno;
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};

use crate::{ALIGNMENT, AlignedBuffer};

/// The largest pipe that Linux grants an unprivileged process by default.
const PIPE_CAPACITY: usize = 1 << 20;
/// Copying fewer bytes costs less than the system calls for a pipe.
const MIN_PIPED_LENGTH: usize = 256 << 10;

/// A byte range of a file that has been read from the device.
#[derive(Debug)]
pub enum FileBytes {
    Copied(Bytes),
    Piped(PipedPages),
}

/// References to pages of the page cache, held in pipes.
///
/// `sendfile` would wait for the disk and for the socket in one call. A pipe separates the two, so
/// a stalled disk never blocks a network thread, nor a slow peer a disk thread.
#[derive(Debug, Default)]
pub struct PipedPages {
    /// Each pipe with the number of bytes in it.
    pipes: VecDeque<(PipeReader, usize)>,
}

impl FileBytes {
    /// Reads exactly `length` bytes at `offset`, and blocks until the device has delivered them.
    pub fn read_file(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        if length >= MIN_PIPED_LENGTH
            && offset.is_multiple_of(ALIGNMENT as u64)
            && let Some(pages) = PipedPages::read_file(file, offset, length)?
        {
            return Ok(Self::Piped(pages));
        }
        let mut buffer = AlignedBuffer::allocate(length);
        file.read_exact_at(&mut buffer, offset)?;
        Ok(Self::Copied(buffer.freeze()))
    }

    /// Returns the bytes in user memory. It never blocks.
    pub fn into_bytes(self) -> io::Result<Bytes> {
        match self {
            Self::Copied(bytes) => Ok(bytes),
            Self::Piped(pages) => pages.into_bytes(),
        }
    }
}

impl PipedPages {
    /// Returns `None` if the user's quota of pipe pages or descriptors is used up.
    fn read_file(file: &File, mut offset: u64, length: usize) -> io::Result<Option<Self>> {
        let mut pages = Self::default();
        for start in (0..length).step_by(PIPE_CAPACITY) {
            let pipe_length = PIPE_CAPACITY.min(length - start);
            let pipe =
                io::pipe().ok().filter(|pipe| fcntl_setpipe_size(&pipe.1, pipe_length).is_ok());
            let Some((reader, writer)) = pipe else { return Ok(None) };
            let mut remaining = pipe_length;
            while remaining > 0 {
                match splice(
                    file,
                    Some(&mut offset),
                    &writer,
                    None,
                    remaining,
                    SpliceFlags::NONBLOCK,
                ) {
                    Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Ok(byte_count) => remaining -= byte_count,
                    // The file system cannot splice, or it filled the pipe with partial pages.
                    Err(Errno::INVAL | Errno::AGAIN) => return Ok(None),
                    Err(error) => return Err(error.into()),
                }
            }
            pages.pipes.push_back((reader, pipe_length));
        }
        Ok(Some(pages))
    }

    pub fn len(&self) -> usize {
        self.pipes.iter().map(|(_, length)| length).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pipes.is_empty()
    }

    /// Moves some of the first bytes to a non-blocking `socket`, or fails with `WouldBlock`.
    pub fn splice_into(&mut self, socket: impl AsFd) -> io::Result<()> {
        if let Some((pipe, length)) = self.pipes.front_mut() {
            *length -= splice(&*pipe, None, socket, None, *length, SpliceFlags::NONBLOCK)?;
        }
        self.pipes.pop_front_if(|(_, length)| *length == 0);
        Ok(())
    }

    fn into_bytes(self) -> io::Result<Bytes> {
        let mut buffer = AlignedBuffer::allocate(self.len());
        let mut offset = 0;
        for (mut pipe, length) in self.pipes {
            pipe.read_exact(&mut buffer[offset..][..length])?;
            offset += length;
        }
        Ok(buffer.freeze())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    const FILE_SIZE: usize = 3 << 20;

    fn create_file() -> (File, Vec<u8>) {
        let content: Vec<_> = (0..FILE_SIZE).map(|offset| (offset % 251) as u8).collect();
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&content).unwrap();
        (file, content)
    }

    #[test]
    fn any_range_reads_back_and_a_range_past_the_end_fails() {
        let (file, content) = create_file();
        for length in [ALIGNMENT + 1, MIN_PIPED_LENGTH, 2 * PIPE_CAPACITY + 1] {
            for offset in [0, 1, ALIGNMENT] {
                let bytes = FileBytes::read_file(&file, offset as u64, length).unwrap();
                assert!(
                    bytes.into_bytes().unwrap() == content[offset..][..length],
                    "{offset}+{length}"
                );
            }
            let result = FileBytes::read_file(&file, (FILE_SIZE - ALIGNMENT) as u64, length);
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[test]
    fn pages_reach_a_socket_in_order() {
        let (file, content) = create_file();
        let mut pages = PipedPages::read_file(&file, 0, FILE_SIZE).unwrap().unwrap();
        let (sender, mut receiver) = UnixStream::pair().unwrap();
        std::thread::spawn(move || {
            while !pages.is_empty() {
                pages.splice_into(&sender).unwrap();
            }
        });
        let mut received = Vec::new();
        receiver.read_to_end(&mut received).unwrap();
        assert!(received == content);
    }
}
