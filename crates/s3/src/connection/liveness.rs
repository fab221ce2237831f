//! Shows that the client of a long Complete is still connected.
//!
//! An open socket alone shows nothing: the client may be unreachable, or its close may have been
//! lost. So every silent connection gets TCP keepalive probes. A client that has closed answers them
//! with a reset, and one that is still connected acknowledges them.

use std::convert::Infallible;
use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use socket2::{Socket, TcpKeepalive};
use tokio::time::{Instant, sleep};

use super::ConnectionState;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// Includes at least one keepalive probe.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Applies to the connections of `listener`. `TCP_USER_TIMEOUT` decides when unanswered probes end one.
pub(crate) fn enable_keepalive(listener: &Socket) -> io::Result<()> {
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    listener.set_tcp_keepalive(&keepalive)
}

/// Reports the acknowledgements on `socket`, which must stay open, to the connection's running Complete.
pub(crate) async fn report_acknowledgements(socket: RawFd, state: &ConnectionState) -> Infallible {
    loop {
        let started_at = Instant::now();
        sleep(CHECK_INTERVAL).await;
        if let Some(watch) = state.completion_watch.lock().upgrade()
            && read_acknowledgement_age(socket).is_ok_and(|age| age < CHECK_INTERVAL)
        {
            watch.record_connected_client(started_at);
        }
    }
}

/// Returns the time since the peer of `socket` last acknowledged a segment.
#[allow(unsafe_code)]
fn read_acknowledgement_age(socket: RawFd) -> io::Result<Duration> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    let buffer = (&raw mut info).cast();
    // SAFETY: The kernel writes at most `size` bytes to `buffer`, and only during the call.
    match unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut size) }
    {
        0 => Ok(Duration::from_millis(info.tcpi_last_ack_recv.into())),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpStream};
    use std::os::fd::AsRawFd;

    use socket2::{SockFilter, SockRef};

    use super::*;
    use crate::server::bind_listener;

    /// Returns whether a client that sends nothing acknowledges within [`CHECK_INTERVAL`].
    async fn check_silent_client(is_reachable: bool) -> io::Result<bool> {
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into(), &Default::default())?;
        let client = TcpStream::connect(listener.local_addr()?)?;
        let (socket, _) = listener.accept().await?;
        if !is_reachable {
            let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&client).attach_filter(&[drop_packet])?;
        }
        // The silence is the trigger.
        sleep(CHECK_INTERVAL + Duration::from_millis(100)).await;
        Ok(read_acknowledgement_age(socket.as_raw_fd())? < CHECK_INTERVAL)
    }

    #[tokio::test]
    async fn only_a_reachable_client_acknowledges_within_each_check_interval() -> io::Result<()> {
        let results = tokio::try_join!(check_silent_client(true), check_silent_client(false))?;
        assert_eq!(results, (true, false));
        Ok(())
    }
}
