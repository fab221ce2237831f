//! Version 2 of the PROXY protocol, with which a load balancer passes on its client's address.

use std::io;
use std::net::SocketAddr;

use ppp::v2::{Addresses, Command, Header, PROTOCOL_PREFIX};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

/// The last two of these bytes give the length of the rest.
const FIXED_HEADER_SIZE: usize = 16;

/// Consumes the header with which `socket` must start, and returns the client that it names.
///
/// If it were optional, a load balancer that sends none would work, and pass on forged ones.
pub(crate) async fn read_client_address(socket: &mut TcpStream) -> io::Result<Option<SocketAddr>> {
    let mut bytes = vec![0; FIXED_HEADER_SIZE];
    socket.read_exact(&mut bytes).await?;
    if bytes.starts_with(PROTOCOL_PREFIX) {
        let length =
            u16::from_be_bytes([bytes[FIXED_HEADER_SIZE - 2], bytes[FIXED_HEADER_SIZE - 1]]);
        socket.take(length.into()).read_to_end(&mut bytes).await?;
    }
    let header = Header::try_from(&bytes[..])
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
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
