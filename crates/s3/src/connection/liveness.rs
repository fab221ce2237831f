//! Shows that the client of a long Complete is still connected.
//!
//! An open socket alone shows nothing: the client may be unreachable, or its close may have been
//! lost. So the connection of a Complete gets TCP keepalive probes, and its [`RequestWatch`] learns of
//! the packets that answer them.
//!
//! [`RequestWatch`]: barrow_gateway::RequestWatch

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::time::sleep;

use super::ConnectionState;

/// The shortest that Linux supports.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel reports only the latest packet, so this is well below [`KEEPALIVE_INTERVAL`].
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Reports the packets that arrive on `socket` to each Complete that runs on the connection.
pub(crate) async fn report_packets(socket: BorrowedFd<'_>, state: &ConnectionState) -> Infallible {
    let mut completions = state.completion_watch.subscribe();
    loop {
        _ = completions.wait_for(|watch| watch.strong_count() > 0).await;
        // After an error, the Complete counts as one whose client may have left.
        _ = enable_keepalive(socket);
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some(watch) = completions.borrow().upgrade() else { break };
            if let Ok(age) = read_packet_age(socket) {
                watch.record_client_packet(age);
            }
        }
    }
}

/// `TCP_USER_TIMEOUT` decides when unanswered probes end the connection.
fn enable_keepalive(socket: BorrowedFd) -> io::Result<()> {
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)
}

/// Returns the time since the peer of `socket` last sent data or an acknowledgement.
#[allow(unsafe_code)]
fn read_packet_age(socket: BorrowedFd) -> io::Result<Duration> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    let (descriptor, buffer) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: The kernel writes at most `size` bytes to `buffer`, and only during the call.
    match unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut size)
    } {
        0 => {
            Ok(Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into()))
        }
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpStream};
    use std::os::fd::AsFd;

    use socket2::SockFilter;

    use super::*;
    use crate::server::bind_listener;

    const SILENCE: Duration = Duration::from_secs(3);

    /// Returns whether a packet arrives from a client that sends no data for [`SILENCE`].
    async fn check_silent_client(is_reachable: bool) -> io::Result<bool> {
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into(), &Default::default())?;
        let client = TcpStream::connect(listener.local_addr()?)?;
        let (socket, _) = listener.accept().await?;
        if !is_reachable {
            let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&client).attach_filter(&[drop_packet])?;
        }
        enable_keepalive(socket.as_fd())?;
        // The silence is the trigger.
        sleep(SILENCE + Duration::from_millis(100)).await;
        Ok(read_packet_age(socket.as_fd())? < SILENCE)
    }

    #[tokio::test]
    async fn only_a_reachable_client_answers_the_probes() -> io::Result<()> {
        let results = tokio::try_join!(check_silent_client(true), check_silent_client(false))?;
        assert_eq!(results, (true, false));
        Ok(())
    }
}
