use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::AsyncWriteExt;

use super::connection::ConnectionKind;
use super::prefix::encode_prefix;
use super::*;
use crate::tcp::replies::MAX_QUEUED_REPLY_BYTES;

const REPLY_SIZE: usize = 1 << 20;

/// Answers with the same large reply, whose clones count the replies in memory.
struct LargeReplyService {
    reply: Arc<[u8]>,
    call_count: AtomicUsize,
}

#[async_trait]
impl Service for LargeReplyService {
    async fn handle_call(&self, _: Bytes) -> Bytes {
        self.call_count.fetch_add(1, Ordering::SeqCst);
        Bytes::from_owner(self.reply.clone())
    }

    async fn handle_stream(&self, _: Stream) {}
}

#[tokio::test]
async fn replies_to_a_slow_peer_are_bounded_and_displace_none_to_another_peer() {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let mut options = create_options();
    options.addresses[SERVER.0 as usize].port = listener.local_addr().unwrap().port();
    let reply = vec![0; REPLY_SIZE].into();
    let service = Arc::new(LargeReplyService { reply, call_count: AtomicUsize::new(0) });
    TcpTransport::new(options.clone()).start_server(listener, service.clone(), &Default::default());
    let client = TcpTransport::new(TcpOptions { local_node: CLIENT, ..options });
    let endpoint = &client.get_peer(SERVER).endpoint;
    let opening = client.authenticator.open_connection(endpoint, ConnectionKind::Control);
    let mut slow_connection = opening.await.unwrap().0;

    let max_count = MAX_QUEUED_REPLY_BYTES / REPLY_SIZE;
    let requests = Vec::from_iter((0..4 * max_count as u64).map(|id| encode_prefix(id, &[])));
    slow_connection.socket.write_all(&requests.concat()).await.unwrap();
    wait_until(async || service.call_count.load(Ordering::SeqCst) == requests.len()).await;
    // The service has one reference, and one reply is being sent.
    assert!(Arc::strong_count(&service.reply) <= max_count + 2);

    let calls = future::try_join_all((0..max_count / 4).map(|_| client.call(SERVER, Bytes::new())));
    tokio::time::timeout(TEST_TIMEOUT, calls).await.unwrap().unwrap();
    drop(slow_connection);
    wait_until(async || Arc::strong_count(&service.reply) == 1).await;
}
