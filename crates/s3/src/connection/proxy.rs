//! Version 2 of the PROXY protocol, with which a load balancer passes on its client's address.

use std::io;
use std::net::SocketAddr;

use ppp::v2::{Addresses, Command, Header, PROTOCOL_PREFIX};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

/// The last two of these bytes give the length of the rest.
const FIXED_HEADER_SIZE: usize = 16;

/// Consumes the header if `socket` starts with one, and returns the client that it names.
///
/// The header is optional, because operators' tools may run on a load balancer's machine. Neither
/// TLS nor a request line starts with its first byte.
pub(crate) async fn read_client_address(socket: &mut TcpStream) -> io::Result<Option<SocketAddr>> {
    let mut bytes = vec![0; FIXED_HEADER_SIZE];
    socket.peek(&mut bytes[..1]).await?;
    if bytes[0] != PROTOCOL_PREFIX[0] {
        return Ok(None);
    }
    socket.read_exact(&mut bytes).await?;
    if bytes.starts_with(PROTOCOL_PREFIX) {
        let length =
            u16::from_be_bytes([bytes[FIXED_HEADER_SIZE - 2], bytes[FIXED_HEADER_SIZE - 1]]);
        socket.take(length.into()).read_to_end(&mut bytes).await?;
    }
    let header = Header::try_from(&bytes[..]).map_err(io::Error::other)?;
    Ok(match (header.command, header.addresses) {
        (Command::Proxy, Addresses::IPv4(pair)) => {
            Some((pair.source_address, pair.source_port).into())
        }
        (Command::Proxy, Addresses::IPv6(pair)) => {
            Some((pair.source_address.to_canonical(), pair.source_port).into())
        }
        // The load balancer's own connection, such as a health check.
        _ => None,
    })
}
