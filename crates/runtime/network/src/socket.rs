//! TCP sockets and their options.

use std::{io, net::SocketAddr, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::{descriptors::check_outbound_descriptor, uplink::TcpStatus};

/// Holds the simultaneous dials to a collector. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
/// Time after which a dial also tries the next address, as in RFC 8305.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const MAX_DIALED_ADDRESS_COUNT: usize = 8;
/// Limits the unsent bytes in the kernel, where a higher priority cannot overtake them. A socket
/// counts as writable below half of this.
pub(crate) const MAX_UNSENT_BYTES: usize = 8 << 10;

/// Outbound sockets also set `SO_REUSEADDR`, so that their ephemeral ports do not prevent another
/// node on the host from listening.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    check_outbound_descriptor(&socket)?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to whichever of `addresses` accepts first. An attempt starts when the previous one fails
/// or after [`CONNECTION_ATTEMPT_DELAY`], so an address that drops packets hides no other.
pub(crate) async fn connect_socket(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut addresses = addresses.into_iter().take(MAX_DIALED_ADDRESS_COUNT);
    let mut attempts = JoinSet::new();
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if let Some(address) = addresses.next() {
            attempts.spawn(async move { create_socket(address)?.connect(address).await });
        }
        tokio::select! {
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(CONNECTION_ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    // These options only improve latency, and some sandboxed kernels do not implement them.
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32);
        // With few packets in flight, the first retransmission timeouts then do not double.
        let _ = socket.set_tcp_thin_linear_timeouts(true);
    }
    stream.set_nodelay(true)
}

/// Detects a dead machine by the bytes that it does not acknowledge, between rare pings. The timeout
/// allows at least seven retransmissions, and is multiplied by `factor`.
#[cfg(target_os = "linux")]
pub(crate) fn set_acknowledgement_timeout(stream: &TcpStream, round_trip: Duration, factor: u32) {
    const BASE_TIMEOUT: Duration = Duration::from_secs(2);
    const ROUND_TRIP_COUNT: u32 = 10;
    const MAX_TIMEOUT: Duration = Duration::from_secs(10);
    let timeout = MAX_TIMEOUT.min(BASE_TIMEOUT + round_trip * ROUND_TRIP_COUNT);
    let _ = socket2::SockRef::from(stream).set_tcp_user_timeout(Some(timeout * factor));
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn set_acknowledgement_timeout(_: &TcpStream, _round_trip: Duration, _factor: u32) {}

/// Reads `TCP_INFO`. A field that the kernel does not implement is zero.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "none of std, nix, rustix and socket2 wraps TCP_INFO")]
pub(crate) fn read_tcp_status(stream: &TcpStream) -> TcpStatus {
    use std::os::fd::AsRawFd;

    use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t, tcp_info};

    let (descriptor, mut length) = (stream.as_raw_fd(), size_of::<tcp_info>() as socklen_t);
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes.
    let info = unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &raw mut length);
        info
    };
    let min_round_trip_us = if info.tcpi_min_rtt == 0 { u32::MAX } else { info.tcpi_min_rtt };
    TcpStatus {
        queue_delay: Duration::from_micros(info.tcpi_rtt.saturating_sub(min_round_trip_us).into()),
        retransmission_count: info.tcpi_total_retrans,
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_tcp_status(_stream: &TcpStream) -> TcpStatus {
    TcpStatus::default()
}

/// Fails with `WouldBlock` while the kernel holds many unsent bytes. A write would not reveal that,
/// because it extends the last unsent segment regardless of [`MAX_UNSENT_BYTES`].
pub(crate) fn check_writable(stream: &TcpStream) -> io::Result<()> {
    match poll(&mut [PollFd::new(stream, PollFlags::OUT)], Some(&Timespec::default())) {
        Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
        // The next write reports any failure of the socket.
        _ => Ok(()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connects_to_the_second_address_while_the_first_drops_packets() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = create_socket(any_port).unwrap();
        socket.bind(any_port).unwrap();
        // Linux drops each SYN to a listener whose accept queue is full.
        let listeners = [socket.listen(0).unwrap(), bind_listener(any_port).unwrap()];
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let _queued_stream = TcpStream::connect(addresses[0]).await.unwrap();

        let dial = tokio::time::timeout(Duration::from_secs(30), connect_socket(addresses.into()));
        assert_eq!(dial.await.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
