//! The TLS record layer of the S3 port, against the one of rustls.

use std::io::{Read, Write};
use std::net::TcpStream;

use barrow_tls::{KeyExchange, create_client_config};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConnection, RootCertStore, StreamOwned, SupportedProtocolVersion, version};

use super::*;

/// Has a short response, and needs neither a signature nor another node.
const REQUEST: &[u8] = b"GET /_barrow/health HTTP/1.1\r\nHost: node\r\n\r\n";

fn connect_client(
    cluster: &Cluster,
    version: &'static SupportedProtocolVersion,
) -> Result<StreamOwned<ClientConnection, TcpStream>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.ca_certificate.as_ref().unwrap())?)?;
    let config = create_client_config(roots, &[version], KeyExchange::Fast);
    let mut connection = ClientConnection::new(config, "localhost".try_into()?)?;
    let mut socket = TcpStream::connect(cluster.nodes[0].get_endpoint().get_address())?;
    socket.set_nodelay(true)?;
    connection.complete_io(&mut socket)?;
    Ok(StreamOwned::new(connection, socket))
}

#[tokio::test]
async fn tls12_connection_ends_between_responses_before_its_record_limit() -> Result<()> {
    const PIPELINE_DEPTH: usize = 64;
    let (cluster, _) = start_tls_cluster().await?;
    let mut stream = connect_client(&cluster, &version::TLS12)?;
    let mut response_count = 0;
    loop {
        assert!(response_count <= 1 << 17, "the connection is still open");
        stream.write_all(&REQUEST.repeat(PIPELINE_DEPTH))?;
        let mut text = String::new();
        while text.matches("HTTP/1.1 ").count() < PIPELINE_DEPTH
            && !text.contains("connection: close")
        {
            let mut buffer = [0; 16 << 10];
            let size = stream.read(&mut buffer)?;
            assert_ne!(size, 0, "the connection ended without notice");
            text += str::from_utf8(&buffer[..size])?;
        }
        response_count += text.matches("HTTP/1.1 ").count();
        if text.contains("connection: close") {
            return Ok(());
        }
    }
}

#[tokio::test]
async fn tls13_record_of_another_outer_type_gets_no_response() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    for (outer_type, expected) in [(23, true), (22, false)] {
        let (mut stream, mut record) = (connect_client(&cluster, &version::TLS13)?, Vec::new());
        stream.conn.writer().write_all(REQUEST)?;
        stream.conn.write_tls(&mut record)?;
        record[0] = outer_type;
        stream.sock.write_all(&record)?;
        assert_eq!(stream.read_exact(&mut [0; 8]).is_ok(), expected);
    }
    Ok(())
}
