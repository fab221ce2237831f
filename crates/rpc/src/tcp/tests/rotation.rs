use super::*;
use crate::tcp::credentials::REVOCATION_DELAY;

fn create_secrets(names: &[&str]) -> ClusterSecrets {
    ClusterSecrets { current: Secret::new(names[0]), next: names.get(1).copied().map(Secret::new) }
}

fn start_pair(server_secrets: &[&str], client_secrets: &[&str]) -> (TestServer, Arc<TcpTransport>) {
    let secrets = create_secrets(server_secrets);
    let server = TestServer::start(TcpOptions { secrets, ..create_options() });
    let client = server.create_client();
    client.set_credentials(&create_secrets(client_secrets), None);
    (server, client)
}

#[tokio::test]
async fn nodes_connect_exactly_if_they_share_a_secret() {
    let cases: [&[&str]; _] = [&["a"], &["a", "b"], &["b", "a"], &["b"], &["b", "c"]];
    for (server_secrets, client_secrets) in cases.iter().flat_map(|x| cases.map(|y| (x, y))) {
        let (_server, client) = start_pair(server_secrets, client_secrets);
        let expected = server_secrets.iter().any(|secret| client_secrets.contains(secret));
        let result = client.call(SERVER, "request".into()).await;
        assert_eq!(result.is_ok(), expected, "{server_secrets:?}, {client_secrets:?}: {result:?}");
    }
}

#[tokio::test]
async fn connections_of_a_removed_secret_end_after_the_delay() {
    let (server, client) = start_pair(&["old"], &["old"]);
    client.call(SERVER, "request".into()).await.unwrap();
    let mut stream = client.open_stream(SERVER).await.unwrap();
    server.transport.set_credentials(&create_secrets(&["new"]), None);
    server.transport.close_idle_connections(Instant::now());
    client.call(SERVER, "request".into()).await.unwrap();

    let stalled_call = client.call(SERVER, "stall".into());
    server.transport.close_idle_connections(Instant::now() + REVOCATION_DELAY);
    let result = tokio::time::timeout(TEST_TIMEOUT, stalled_call).await.unwrap();
    assert!(matches!(result, Err(RpcError::Disconnected)), "{result:?}");
    stream.sender.send_frame("header".into(), &[]).await.unwrap();
    let result = tokio::time::timeout(TEST_TIMEOUT, stream.receiver.receive_frame()).await;
    assert!(result.unwrap().is_err());
}

#[tokio::test]
async fn client_moves_to_the_new_secret_without_failing_a_call() {
    let (server, client) = start_pair(&["old"], &["old"]);
    client.call(SERVER, "request".into()).await.unwrap();
    client.set_credentials(&create_secrets(&["old", "new"]), None);
    server.transport.set_credentials(&create_secrets(&["new"]), None);

    let pause = server.pause_runtime().await;
    let pending_call = client.call(SERVER, "request".into());
    client.close_idle_connections(Instant::now() + IDLE_CHECK_INTERVAL);
    drop(pause);
    pending_call.await.unwrap();
    let pause = server.pause_runtime().await;
    let pending_call = client.call(SERVER, "request".into());
    server.transport.close_idle_connections(Instant::now() + REVOCATION_DELAY);
    drop(pause);
    pending_call.await.unwrap();
    client.call(SERVER, "request".into()).await.unwrap();
}
