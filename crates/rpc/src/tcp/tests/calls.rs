use super::*;

#[tokio::test]
async fn concurrent_calls_get_their_own_replies_behind_a_stalled_call() {
    for (_server, client) in start_all_pairs() {
        let _stalled = client.call(SERVER, "stall".into());
        let requests: Vec<_> = (0..1000).chain([MAX_MESSAGE_SIZE]).map(create_content).collect();
        let calls = requests.iter().map(|request| client.call(SERVER, request.clone()));
        assert!(future::try_join_all(calls).await.unwrap() == requests);
    }
}

#[tokio::test]
async fn an_oversized_message_fails_only_its_own_call() {
    let server = TestServer::start(create_options());
    let client = server.create_client();
    let requests = [vec![0; MAX_MESSAGE_SIZE + 1].into(), "oversized reply".into(), "small".into()];
    let results = future::join_all(requests.map(|request| client.call(SERVER, request))).await;
    let error = RpcError::TooLarge { size: MAX_MESSAGE_SIZE + 1, limit: MAX_MESSAGE_SIZE };
    assert_eq!(results, [Err(error.clone()), Err(error), Ok("small".into())]);
}

#[tokio::test]
async fn requests_to_a_paused_peer_are_bounded() {
    let server = TestServer::start(create_options());
    let client = server.create_client();
    client.call(SERVER, "connect".into()).await.unwrap();
    let pause = server.pause_runtime().await;
    let request = create_content(1 << 20);
    let mut accepted_count = 0;
    while client.call(SERVER, request.clone()).now_or_never() != Some(Err(RpcError::Congested)) {
        accepted_count += 1;
        assert!(accepted_count < 200, "{accepted_count} MiB of requests are queued");
        tokio::task::yield_now().await;
    }
    drop(pause);
    wait_until(async || client.call(SERVER, request.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn calls_to_a_dead_peer_fail_and_the_first_call_after_its_restart_succeeds() {
    for (server, client) in start_remote_pairs() {
        let stalled = client.call(SERVER, "stall".into());
        client.call(SERVER, "connect".into()).await.unwrap();
        let options = server.kill_runtime();
        assert_eq!(stalled.await, Err(RpcError::Disconnected));
        assert!(matches!(client.call(SERVER, "".into()).await, Err(RpcError::Unreachable { .. })));

        let _server = TestServer::start(options);
        client.call(SERVER, "".into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_control_connection_expires_only_without_pending_calls() {
    let server = TestServer::start(create_options());
    let client = server.create_client();
    let stalled = client.call(SERVER, "stall".into());
    client.call(SERVER, "connect".into()).await.unwrap();
    client.close_idle_connections(Instant::now() + peer::IDLE_TIMEOUT);
    assert_eq!(client.get_peer(SERVER).count_connections(), 1);

    drop(stalled);
    client.close_idle_connections(Instant::now() + peer::IDLE_TIMEOUT);
    assert_eq!(client.get_peer(SERVER).count_connections(), 0);
    assert_eq!(client.call(SERVER, "again".into()).await, Ok("again".into()));
}

#[tokio::test]
async fn an_added_node_is_resolved_before_the_first_call() {
    let server = TestServer::start(create_options());
    let node = NodeId(server.transport.directory.list_peers().len() as u32);
    let address = NodeAddress { host: Ipv4Addr::LOCALHOST.to_string(), port: 1 };
    server.transport.add_node(node, "added", address);
    wait_until(async || server.transport.get_peer(node).endpoint.resolver.has_addresses()).await;
}
