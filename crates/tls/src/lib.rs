//! TLS streams for bulk transfers.
//!
//! rustls runs the handshake and derives all keys. Its own record layer copies each byte twice per
//! direction and reads 4 KiB per system call, so the records that follow are handled here, through
//! the interface that rustls has for kernel TLS. Sending copies each byte once, receiving decrypts
//! within the caller's buffer, and a system call carries many records. See `journal/tls.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `config`, `handshake` | Negotiate a session with rustls |
//! | `pem` | Parse certificates and keys |
//! | `aead`, `record` | Encrypt or decrypt one record of TLS 1.2 or 1.3 |
//! | `reader`, `writer` | One direction each, with its alerts and key updates |
//! | `stream` | `AsyncRead` and `AsyncWrite` |

mod aead;
mod config;
mod handshake;
mod pem;
mod reader;
mod record;
mod stream;
mod writer;

pub use config::{KeyExchange, create_client_config, create_server_config};
pub use pem::parse_pem_items;
pub use stream::TlsStream;
