use barrow_buffer::ALIGNMENT;

use super::*;
use crate::MAX_PAYLOAD_SIZE;

/// Returns the client's and the server's end of a new stream.
async fn open_stream(server: &TestServer, client: &TcpTransport) -> (Stream, Stream) {
    let mut outgoing = client.open_stream(SERVER).await.unwrap();
    outgoing.sender.send_frame("open".into(), &[]).await.unwrap();
    let mut streams = server.streams.lock().await;
    let mut incoming = tokio::time::timeout(TEST_TIMEOUT, streams.recv()).await.unwrap().unwrap();
    assert_eq!(incoming.receiver.receive_frame().await.unwrap().unwrap().header, "open");
    (outgoing, incoming)
}

async fn wait_for_pool_size(client: &TcpTransport, size: usize) {
    wait_until(async || client.get_peer(SERVER).count_connections() == size).await;
}

#[tokio::test]
async fn frames_arrive_intact_and_aligned_although_every_read_is_cancelled() {
    let sizes = [1, 100, 4096, 0, 300_001, MAX_PAYLOAD_SIZE];
    for (server, client) in start_all_pairs() {
        let (mut outgoing, mut incoming) = open_stream(&server, &client).await;
        tokio::spawn(async move {
            for size in sizes {
                let content = create_content(size);
                let chunks: Vec<_> =
                    content.chunks(3001).map(|chunk| content.slice_ref(chunk)).collect();
                outgoing.sender.send_frame(create_content(size % 5000), &chunks).await.unwrap();
            }
        });
        for size in sizes {
            let frame = loop {
                match incoming.receiver.receive_frame().now_or_never() {
                    Some(result) => break result.unwrap().unwrap(),
                    None => tokio::task::yield_now().await,
                }
            };
            assert!(frame.header == create_content(size % 5000), "size {size}");
            assert!(frame.payload == create_content(size), "size {size}");
            assert!(size == 0 || frame.payload.as_ptr().addr() % ALIGNMENT == 0);
        }
        assert_eq!(incoming.receiver.receive_frame().await, Ok(None));
        assert_eq!(incoming.receiver.receive_frame().await, Ok(None));
    }
}

#[tokio::test]
async fn an_unread_stream_blocks_only_its_sender_and_a_cancelled_send_resets_it() {
    for (server, client) in start_all_pairs() {
        let (mut outgoing, mut incoming) = open_stream(&server, &client).await;
        let payload = [create_content(1 << 20)];
        let mut sent_count = 0;
        while let Ok(result) = tokio::time::timeout(
            Duration::from_millis(100),
            outgoing.sender.send_frame(Bytes::new(), &payload),
        )
        .await
        {
            result.unwrap();
            sent_count += 1;
            assert!(sent_count <= 2, "the stream buffers {sent_count} MiB");
        }
        open_stream(&server, &client).await;
        client.call(SERVER, "call".into()).await.unwrap();

        drop(outgoing);
        while let Ok(frame) = incoming.receiver.receive_frame().await {
            assert!(frame.is_some(), "a reset stream appears to have ended");
        }
    }
}

#[tokio::test]
async fn a_reply_sent_before_a_reset_is_still_received() {
    for (server, client) in start_all_pairs() {
        let (mut outgoing, mut incoming) = open_stream(&server, &client).await;
        incoming.sender.send_frame("disk full".into(), &[]).await.unwrap();
        drop(incoming);
        wait_until(async || outgoing.sender.send_frame("data".into(), &[]).await.is_err()).await;
        assert_eq!(outgoing.receiver.receive_frame().await.unwrap().unwrap().header, "disk full");
        drop(outgoing);
        assert_eq!(client.get_peer(SERVER).count_connections(), 0);
    }
}

#[tokio::test]
async fn a_connection_is_reused_until_it_expires() {
    for (server, client) in start_remote_pairs() {
        for _ in 0..10 {
            let ends = open_stream(&server, &client).await;
            assert_eq!(client.get_peer(SERVER).count_connections(), 0);
            drop(ends);
            wait_for_pool_size(&client, 1).await;
        }
        client.close_idle_connections(Instant::now() + peer::IDLE_TIMEOUT);
        assert_eq!(client.get_peer(SERVER).count_connections(), 0);
    }
}

/// Restarts `server` and waits until the pool of `client` holds a closed connection.
async fn restart_with_pooled_connection(server: TestServer, client: &TcpTransport) -> TestServer {
    let (Stream { sender, mut receiver }, mut incoming) = open_stream(&server, client).await;
    drop((sender, incoming.sender));
    assert_eq!(incoming.receiver.receive_frame().await, Ok(None));
    assert_eq!(receiver.receive_frame().await, Ok(None));
    wait_for_pool_size(client, 1).await;

    let server = TestServer::start(server.kill_runtime());
    wait_until(async || client.get_peer(SERVER).has_closed_connection()).await;
    server
}

#[tokio::test]
async fn a_connection_to_a_killed_process_is_not_reused() {
    for (server, client) in start_remote_pairs() {
        let server = restart_with_pooled_connection(server, &client).await;
        open_stream(&server, &client).await;
    }
}

#[tokio::test]
async fn a_connection_to_a_killed_process_is_pruned_before_it_expires() {
    for (server, client) in start_remote_pairs() {
        let start_time = Instant::now();
        let _server = restart_with_pooled_connection(server, &client).await;
        client.close_idle_connections(start_time);
        assert_eq!(client.get_peer(SERVER).count_connections(), 0);
    }
}

#[tokio::test]
async fn a_handshake_with_a_new_process_discards_the_old_connections() {
    let server = TestServer::start(create_options());
    let client = server.create_client();
    let stalled = client.call(SERVER, "stall".into());
    client.call(SERVER, "connect".into()).await.unwrap();
    open_stream(&server, &client).await;
    wait_for_pool_size(&client, 2).await;

    client.get_peer(SERVER).record_handshake(0, client.get_versions().get_newest_version());
    assert_eq!(client.get_peer(SERVER).count_connections(), 0);
    assert_eq!(stalled.await, Err(RpcError::Disconnected));
}

#[tokio::test]
async fn callers_that_never_wait_still_detect_a_paused_peer() {
    let server = TestServer::start(create_options());
    let client = server.create_client();
    let pause = server.pause_runtime().await;
    wait_until(async || {
        sleep(Duration::from_millis(200)).await;
        matches!(client.open_stream(SERVER).now_or_never(), Some(Err(RpcError::Unreachable { .. })))
    })
    .await;
    let immediate_result = client.call(SERVER, "".into()).now_or_never();
    assert!(matches!(immediate_result, Some(Err(RpcError::Unreachable { .. }))));
    drop(pause);
    wait_until(async || client.open_stream(SERVER).await.is_ok()).await;
}
