//! TCP sockets and their options.

use std::{io, net::SocketAddr};

use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// Holds the simultaneous dials to a collector. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
/// Limits the unsent bytes in the kernel, where a higher priority cannot overtake them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// Detects a dead machine by the messages that it does not acknowledge, between rare pings.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// Outbound sockets also set `SO_REUSEADDR`, so that their ephemeral ports do not prevent another
/// node on the host from listening.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to the first resolved address of `host_and_port` that accepts.
pub(crate) async fn connect_socket(host_and_port: &str) -> io::Result<TcpStream> {
    let mut last_error = None;
    for address in lookup_host(host_and_port).await? {
        match async { create_socket(address)?.connect(address).await }.await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = Some(error),
        }
    }
    Err(last_error
        .unwrap_or_else(|| io::Error::other(format!("{host_and_port} resolves to no address"))))
}

pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    // These options only improve latency, and some sandboxed kernels do not implement them.
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let _ = socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT));
    }
    stream.set_nodelay(true)
}
