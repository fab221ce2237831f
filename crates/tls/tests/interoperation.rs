//! Runs `TlsStream` against the record layer of rustls, in both roles and with every cipher suite.

#![expect(deprecated, reason = "the ring provider lacks post-quantum key exchange")]

use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;

use barrow_tls::{KeyExchange, TlsStream, create_client_config, create_server_config};
use rustls::crypto::ring::{cipher_suite, default_provider};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::{
    ALL_VERSIONS, AlertDescription, ClientConfig, Error, RootCertStore, ServerConfig,
    SignatureAlgorithm, SupportedCipherSuite, Tls12CipherSuite, Tls13CipherSuite,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::join;
use tokio_rustls::{TlsAcceptor, TlsConnector};

type Stream = TlsStream<DuplexStream>;
type ReferenceStream = tokio_rustls::TlsStream<DuplexStream>;

const LARGE_PIPE_SIZE: usize = 1 << 20;
const TLS13_SUITE: SupportedCipherSuite = cipher_suite::TLS13_AES_128_GCM_SHA256;
const TLS12_SUITE: SupportedCipherSuite = cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256;

fn get_server_name() -> ServerName<'static> {
    "localhost".try_into().unwrap()
}

fn list_suites() -> impl Iterator<Item = SupportedCipherSuite> {
    let suites = default_provider().cipher_suites.into_iter();
    suites.filter(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA))
}

/// Returns configurations with only `suite`. The server sends session tickets.
fn create_configs(suite: SupportedCipherSuite) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let provider = Arc::new(CryptoProvider { cipher_suites: vec![suite], ..default_provider() });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], key)
        .unwrap();
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    // Handshake messages and tickets then span several records.
    server.max_fragment_size = Some(64);
    (client.into(), server.into())
}

/// Returns a stream in the role that `is_server` selects, and its peer.
async fn connect_pair(
    suite: SupportedCipherSuite,
    is_server: bool,
    pipe_size: usize,
) -> (Stream, ReferenceStream) {
    let (client, server) = create_configs(suite);
    let (socket, peer_socket) = duplex(pipe_size);
    if is_server {
        let peer = TlsConnector::from(client).connect(get_server_name(), peer_socket);
        let (stream, peer) = join!(TlsStream::accept(server, socket), peer);
        (stream.unwrap(), peer.unwrap().into())
    } else {
        let peer = TlsAcceptor::from(server).accept(peer_socket);
        let (stream, peer) = join!(TlsStream::connect(client, get_server_name(), socket), peer);
        (stream.unwrap(), peer.unwrap().into())
    }
}

async fn connect_tls12_pair(confidentiality_limit: u64) -> (Stream, ReferenceStream) {
    let SupportedCipherSuite::Tls12(suite) = TLS12_SUITE else { unreachable!() };
    let common = CipherSuiteCommon { confidentiality_limit, ..suite.common };
    let suite = Box::leak(Box::new(Tls12CipherSuite { common, ..*suite }));
    connect_pair((&*suite).into(), true, LARGE_PIPE_SIZE).await
}

/// Returns a size from 0 to 512 KiB, with each order of magnitude equally likely.
fn generate_size(random: &mut fastrand::Rng) -> usize {
    let exponent = random.u32(..20);
    random.usize(..=1 << exponent)
}

fn generate_content(size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    // The zeros at the end must not be taken for padding.
    fastrand::Rng::with_seed(size as u64).fill(&mut content[..size * 9 / 10]);
    content
}

/// Sends `content` in slices of random sizes, while it reads to the end into such buffers.
async fn exchange_content(
    stream: impl AsyncRead + AsyncWrite,
    content: &[u8],
    seed: u64,
) -> Vec<u8> {
    let (mut reader, mut writer) = split(stream);
    let write = async {
        let (mut random, mut rest) = (fastrand::Rng::with_seed(seed), content);
        let mut slices = Vec::new();
        while !rest.is_empty() {
            let size = generate_size(&mut random).min(rest.len());
            slices.push(IoSlice::new(rest.split_off(..size).unwrap()));
        }
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            let size = writer.write_vectored(slices).await.unwrap();
            IoSlice::advance_slices(&mut slices, size);
        }
        writer.shutdown().await.unwrap();
    };
    let read = async {
        let (mut random, mut received) = (fastrand::Rng::with_seed(!seed), Vec::new());
        loop {
            let mut buffer = vec![0; 1 + generate_size(&mut random)];
            match reader.read(&mut buffer).await.unwrap() {
                0 => return received,
                size => received.extend(&buffer[..size]),
            }
        }
    };
    join!(write, read).1
}

async fn check_exchange(stream: &mut Stream, peer: &mut ReferenceStream, seed: u64) {
    let (sent, expected) = (generate_content(1_500_000), generate_content(1_000_001));
    let (received, peer_received) =
        join!(exchange_content(stream, &sent, seed), exchange_content(peer, &expected, seed + 1));
    assert!(received == expected && peer_received == sent, "seed {seed}");
}

/// Returns the records that a peer sends for `messages`, and the two streams before their delivery.
async fn capture_records(
    suite: SupportedCipherSuite,
    messages: &[&[u8]],
) -> (Stream, ReferenceStream, Vec<Vec<u8>>) {
    let (stream, mut peer) = connect_pair(suite, true, LARGE_PIPE_SIZE).await;
    let ReferenceStream::Client(client) = &mut peer else { unreachable!() };
    let connection = client.get_mut().1;
    let mut encrypt_message = |message: &&[u8]| {
        let mut record = Vec::new();
        io::Write::write_all(&mut connection.writer(), message).unwrap();
        connection.write_tls(&mut record).unwrap();
        record
    };
    let records = messages.iter().map(&mut encrypt_message).collect();
    (stream, peer, records)
}

/// Delivers `bytes` and the end of the connection. Returns the plaintext that precedes the error.
async fn read_until_error(
    stream: &mut Stream,
    peer: &mut ReferenceStream,
    bytes: &[u8],
) -> (Vec<u8>, io::Error) {
    peer.get_mut().0.write_all(bytes).await.unwrap();
    peer.get_mut().0.shutdown().await.unwrap();
    let mut received = Vec::new();
    let error = stream.read_to_end(&mut received).await.unwrap_err();
    assert_eq!(stream.read(&mut [0; 64]).await.unwrap_err().kind(), error.kind());
    (received, error)
}

fn get_tls_error(error: &io::Error) -> &Error {
    error.get_ref().unwrap().downcast_ref().unwrap()
}

#[tokio::test]
async fn content_passes_both_ways_with_every_suite_role_and_socket_buffer() {
    let mut seed = 0;
    for suite in list_suites() {
        for is_server in [false, true] {
            for pipe_size in [1021, 50_000, LARGE_PIPE_SIZE] {
                let (mut stream, mut peer) = connect_pair(suite, is_server, pipe_size).await;
                seed += 2;
                check_exchange(&mut stream, &mut peer, seed).await;
            }
        }
    }
    assert_eq!(seed, 2 * 6 * 6, "3 ciphers in 2 versions");
}

#[tokio::test]
async fn both_sides_update_their_keys_at_the_record_limit() {
    let suite = TLS13_SUITE.tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 40, ..suite.common };
    let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
    let (mut stream, mut peer) = connect_pair((&*suite).into(), true, 50_000).await;
    check_exchange(&mut stream, &mut peer, 1).await;

    // The peer sends nothing here, so it requests no update.
    let (mut stream, mut peer) = connect_pair((&*suite).into(), true, LARGE_PIPE_SIZE).await;
    for _ in 0..100 {
        stream.write_u8(7).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), 7);
    }
    let ReferenceStream::Client(peer) = peer else { unreachable!() };
    let secrets = peer.into_inner().1.dangerous_extract_secrets().unwrap();
    assert!(secrets.rx.0 < 40, "the sequence number restarts with each key");
}

#[tokio::test]
async fn a_requested_key_update_precedes_the_next_data() {
    let (mut stream, peer) = connect_pair(TLS13_SUITE, true, LARGE_PIPE_SIZE).await;
    let ReferenceStream::Client(mut peer) = peer else { unreachable!() };
    for byte in 0..3 {
        peer.get_mut().1.refresh_traffic_keys().unwrap();
        peer.write_u8(byte).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), byte);
        stream.write_u8(byte).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), byte);
    }
    assert_eq!(peer.into_inner().1.dangerous_extract_secrets().unwrap().rx.0, 1);
}

#[tokio::test]
async fn tls12_asks_for_replacement_early_and_finishes_a_message_past_the_record_limit() {
    let (mut stream, mut peer) = connect_tls12_pair(1024).await;
    for record_count in 1..2048 {
        assert_eq!(stream.needs_replacement(), record_count >= 1024 / 256);
        stream.write_u8(7).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), 7);
    }
}

#[tokio::test]
async fn tls12_asks_for_replacement_after_received_records_too() {
    let (mut stream, mut peer) = connect_tls12_pair(1024).await;
    for record_count in 1..8 {
        assert_eq!(stream.needs_replacement(), record_count >= 1024 / 256);
        peer.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    }
}

#[tokio::test]
async fn more_than_32_consecutive_records_without_data_are_refused() {
    let (mut stream, peer) = connect_pair(TLS13_SUITE, true, LARGE_PIPE_SIZE).await;
    let ReferenceStream::Client(mut peer) = peer else { unreachable!() };
    for (update_count, expected) in [(32, Ok(7)), (32, Ok(7)), (33, Err(ErrorKind::InvalidData))] {
        (0..update_count).for_each(|_| peer.get_mut().1.refresh_traffic_keys().unwrap());
        peer.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.map_err(|error| error.kind()), expected);
    }
}

#[tokio::test]
async fn tls12_stops_writing_at_512_times_the_record_limit() {
    let (mut stream, _peer) = connect_tls12_pair(10).await;
    // The handshake has used one record, and the last is kept for an alert.
    for _ in 0..10 * 512 - 2 {
        stream.write_u8(1).await.unwrap();
    }
    assert_eq!(stream.write_u8(1).await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_tls13_record_of_another_outer_type_is_an_unexpected_message() {
    for outer_type in [20, 21, 22, 24] {
        let (mut stream, mut peer, mut records) = capture_records(TLS13_SUITE, &[b"first"]).await;
        records[0][0] = outer_type;
        assert_eq!(read_until_error(&mut stream, &mut peer, &records[0]).await.0, b"");
        stream.shutdown().await.unwrap();
        let expected = Error::AlertReceived(AlertDescription::UnexpectedMessage);
        assert_eq!(get_tls_error(&peer.read_u8().await.unwrap_err()), &expected);
    }
}

#[tokio::test]
async fn a_fatal_alert_of_the_peer_ends_writing() {
    let (mut stream, peer) = connect_pair(TLS13_SUITE, true, LARGE_PIPE_SIZE).await;
    let ReferenceStream::Client(mut peer) = peer else { unreachable!() };
    let (socket, connection) = peer.get_mut();
    let (mut invalid_record, mut alert) = (vec![23, 3, 3, 0, 32], Vec::new());
    invalid_record.extend([0; 32]);
    connection.read_tls(&mut &invalid_record[..]).unwrap();
    connection.process_new_packets().unwrap_err();
    connection.write_tls(&mut alert).unwrap();
    socket.write_all(&alert).await.unwrap();

    assert!(stream.read_u8().await.unwrap_err().to_string().contains("BadRecordMac"));
    assert_eq!(stream.write_u8(1).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test]
async fn a_damaged_or_truncated_record_ends_the_stream_after_the_intact_ones() {
    for suite in list_suites() {
        let record_size = capture_records(suite, &[b"second"]).await.2[0].len();
        for (index, is_truncated) in
            (0..record_size).flat_map(|index| [(index, false), (index, true)])
        {
            let (mut stream, mut peer, mut records) =
                capture_records(suite, &[b"first", b"second", b"third"]).await;
            if is_truncated {
                records.pop();
                records[1].truncate(index);
            } else {
                records[1][index] ^= 0x80 >> (index % 8);
            }
            let (received, error) =
                read_until_error(&mut stream, &mut peer, &records.concat()).await;
            assert_eq!(received, b"first", "{suite:?}, byte {index}");
            assert!(!is_truncated || error.kind() == ErrorKind::UnexpectedEof, "{error}");
        }
    }
}

#[tokio::test]
async fn a_repeated_or_missing_record_is_refused_with_an_alert() {
    for (suite, second_index) in list_suites().flat_map(|suite| [(suite, 0), (suite, 2)]) {
        let (mut stream, mut peer, records) =
            capture_records(suite, &[b"first", b"second", b"third"]).await;
        let bytes = [&records[0][..], &records[second_index]].concat();
        let (received, error) = read_until_error(&mut stream, &mut peer, &bytes).await;
        assert_eq!((&received[..], error.kind()), (&b"first"[..], ErrorKind::InvalidData));
        assert_eq!(stream.write_u8(1).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
        stream.shutdown().await.unwrap();
        let error = peer.read_u8().await.unwrap_err();
        assert_eq!(get_tls_error(&error), &Error::AlertReceived(AlertDescription::BadRecordMac));
    }
}

#[tokio::test]
async fn a_record_of_an_impossible_size_is_refused() {
    for size in [0_u16, 15, 16_500, u16::MAX] {
        for suite in [TLS12_SUITE, TLS13_SUITE] {
            let (mut stream, mut peer) = connect_pair(suite, true, LARGE_PIPE_SIZE).await;
            let bytes = [&[23, 3, 3][..], &size.to_be_bytes(), &vec![0; size.into()]].concat();
            let (received, error) = read_until_error(&mut stream, &mut peer, &bytes).await;
            assert_eq!((received.len(), error.kind()), (0, ErrorKind::InvalidData), "size {size}");
        }
    }
}

#[tokio::test]
async fn plain_http_is_refused_without_waiting_for_more_bytes() {
    let (socket, mut peer_socket) = duplex(LARGE_PIPE_SIZE);
    peer_socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let result = TlsStream::accept(create_configs(TLS13_SUITE).1, socket).await;
    assert!(matches!(get_tls_error(&result.err().unwrap()), Error::InvalidMessage(_)));
}

#[tokio::test]
async fn an_untrusted_certificate_fails_on_both_sides_with_its_cause() {
    let client = create_client_config(RootCertStore::empty(), ALL_VERSIONS, KeyExchange::Fast);
    let (socket, peer_socket) = duplex(LARGE_PIPE_SIZE);
    let (client, server) = join!(
        TlsStream::connect(client, get_server_name(), socket),
        TlsStream::accept(create_configs(TLS13_SUITE).1, peer_socket)
    );
    assert!(matches!(get_tls_error(&client.err().unwrap()), Error::InvalidCertificate(_)));
    let expected = Error::AlertReceived(AlertDescription::UnknownCA);
    assert_eq!(get_tls_error(&server.err().unwrap()), &expected);
}

#[tokio::test]
async fn only_the_two_ends_of_a_session_share_a_channel_binding() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let client = create_client_config(roots, ALL_VERSIONS, KeyExchange::Fast);
    let server = create_server_config(vec![identity.cert.der().clone()], key).unwrap();
    let mut bindings = Vec::new();
    for _ in 0..2 {
        let (socket, peer_socket) = duplex(LARGE_PIPE_SIZE);
        let (client, server) = join!(
            TlsStream::connect(client.clone(), get_server_name(), socket),
            TlsStream::accept(server.clone(), peer_socket)
        );
        bindings.push(client.unwrap().get_channel_binding());
        assert_eq!(bindings.last(), Some(&server.unwrap().get_channel_binding()));
    }
    assert_ne!(bindings[0], bindings[1]);
}
