use barrow_types::version::{ClusterVersion, OLDEST_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const NEXT_VERSION: u16 = OLDEST_VERSION + 1;

async fn assert_refused(options: TcpOptions, node: NodeId, expected_reason: &str) {
    let result = TcpTransport::new(options).call(node, "request".into()).await;
    assert!(
        matches!(&result, Err(RpcError::Unreachable { reason }) if reason.contains(expected_reason)),
        "expected {expected_reason:?}, got {result:?}"
    );
}

#[tokio::test]
async fn a_different_configuration_is_refused_by_name() {
    for (server, _) in start_remote_pairs() {
        let options = server.get_options(CLIENT);
        let secrets = Secret::new("another secret").into();
        assert_refused(TcpOptions { secrets, ..options.clone() }, SERVER, "cluster.secret").await;
        for (map, reason) in [(create_map(2, 4), "cluster.id"), (create_map(1, 8), "layout")] {
            assert_refused(TcpOptions { map, ..options.clone() }, SERVER, reason).await;
        }
        let addresses = vec![options.addresses[SERVER.0 as usize].clone(); 3];
        assert_refused(TcpOptions { addresses, ..options }, NodeId(2), "node at this address")
            .await;
    }
}

#[tokio::test]
async fn peers_connect_only_if_their_version_ranges_overlap() {
    // The arguments count from the oldest version.
    let create_versions = |write: u16, newest: u16| {
        let write = OLDEST_VERSION + write;
        let versions = NodeVersions::with_newest(OLDEST_VERSION + newest);
        versions.merge_version(ClusterVersion { required: write, write }).unwrap();
        versions
    };
    let server =
        TestServer::start(TcpOptions { versions: create_versions(1, 2), ..create_options() });
    let get_options = |write, newest| TcpOptions {
        versions: create_versions(write, newest),
        ..server.get_options(CLIENT)
    };
    for (write, newest) in [(0, 0), (3, 4)] {
        let [server_range, own_range] = [(1, 2), (write, newest)]
            .map(|(first, last)| OLDEST_VERSION + first..=OLDEST_VERSION + last);
        let reason = format!("versions {server_range:?}, but this node accepts {own_range:?}");
        assert_refused(get_options(write, newest), SERVER, &reason).await;
    }
    for (write, newest) in [(0, 1), (1, 2), (2, 3), (0, 7)] {
        TcpTransport::new(get_options(write, newest)).call(SERVER, "request".into()).await.unwrap();
    }
    assert_eq!(server.transport.get_versions().get_write_version(), OLDEST_VERSION + 2);
}

#[tokio::test]
async fn an_older_peer_is_no_longer_called_when_the_required_version_rises() {
    let server = TestServer::start(TcpOptions {
        versions: NodeVersions::with_newest(OLDEST_VERSION),
        ..create_options()
    });
    let versions = NodeVersions::with_newest(NEXT_VERSION);
    let client =
        TcpTransport::new(TcpOptions { versions: versions.clone(), ..server.get_options(CLIENT) });
    client.call(SERVER, "request".into()).await.unwrap();
    versions
        .merge_version(ClusterVersion { required: NEXT_VERSION, write: OLDEST_VERSION })
        .unwrap();
    let error = client.call(SERVER, "request".into()).await.unwrap_err();
    assert!(
        error.to_string().contains(&format!("this node accepts {NEXT_VERSION}..={NEXT_VERSION}")),
        "{error}"
    );
}

#[tokio::test]
async fn an_older_peer_loses_its_connection_when_the_required_version_rises() {
    let versions = NodeVersions::with_newest(NEXT_VERSION);
    let server = TestServer::start(TcpOptions { versions: versions.clone(), ..create_options() });
    let options = TcpOptions {
        versions: NodeVersions::with_newest(OLDEST_VERSION),
        ..server.get_options(CLIENT)
    };
    let client = TcpTransport::new(options);
    client.call(SERVER, "request".into()).await.unwrap();
    versions
        .merge_version(ClusterVersion { required: NEXT_VERSION, write: OLDEST_VERSION })
        .unwrap();
    for _ in 0..2 {
        assert_ne!(client.call(SERVER, "request".into()).await, Ok("request".into()));
    }
}

#[tokio::test]
async fn an_untrusted_or_misnamed_certificate_is_refused() {
    let server =
        TestServer::start(TcpOptions { tls: Some(create_identity("other")), ..create_options() });
    let options = server.get_options(CLIENT);
    assert_refused(options.clone(), SERVER, "not valid for name").await;
    let tls = Some(create_identity("127.0.0.1"));
    assert_refused(TcpOptions { tls, ..options }, SERVER, "invalid peer certificate").await;
}

#[tokio::test]
async fn a_client_without_the_secret_gets_no_reply() {
    let server = TestServer::start(create_options());
    let options = server.get_options(CLIENT);
    let port = options.addresses[SERVER.0 as usize].port;
    let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
    let (cluster_id, digest) = (options.map.cluster_id.0, options.map.compute_digest());
    let hello = [b"barrow\0\x02\0\x02", &[0; 13][..], &cluster_id, &digest, &[0; 16]].concat();
    socket.write_all(&hello).await.unwrap();
    let mut reply = vec![0; hello.len() + 2 * 32];
    socket.read_exact(&mut reply).await.unwrap();

    // The only proof that such a client has is the server's own.
    let empty_call = crate::tcp::prefix::encode_prefix(0, &[]);
    socket.write_all(&[&reply[hello.len()..][..32], &empty_call].concat()).await.unwrap();
    assert!(socket.read_u8().await.is_err());
}
