//! The ports of a node.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::net::TcpSocket;

/// What a node serves, in order of port.
#[derive(Debug, Clone, Copy)]
pub enum Service {
    /// The peer protocol.
    Peers,
    /// The HTTP API.
    Api,
    /// The Prometheus metrics.
    Metrics,
}

/// One for each [`Service`].
pub const PORTS_PER_NODE: u16 = 3;
/// Below the ephemeral range, from which an outgoing connection could take a node's port. That
/// range starts at 32768 by default, and at 16384 on some machines.
const DEFAULT_PORT_RANGE: Range<u16> = 10_000..16_384;
const PORT_RANGE_VARIABLE: &str = "DERVANTA_TEST_BASE_PORTS";

/// Reserves the ports of `node_count` nodes until this process exits, and returns `--base-port`.
/// It also reserves the port below them, which is the default of `--explorer-port`.
///
/// No other call in any process gets these ports, even while their nodes are stopped: a UDP socket
/// with the number of each TCP port is the lock. The environment variable
/// `DERVANTA_TEST_BASE_PORTS`, such as `15000-15900`, replaces the range of ports.
pub fn find_free_base_port(node_count: u16) -> Result<u16> {
    static LOCKS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let range = read_port_range()?;
    let port_count = PORTS_PER_NODE.saturating_mul(node_count).max(1).saturating_add(1);
    let mut locks = LOCKS.lock();
    for first_port in
        (range.start..=range.end.saturating_sub(port_count)).step_by(port_count.into())
    {
        let base_port = first_port + 1;
        let sockets = (first_port..first_port + port_count)
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)))
            .collect::<io::Result<Vec<_>>>();
        if let Ok(sockets) = sockets
            && check_ports_available(base_port, node_count.into()).is_ok()
        {
            locks.extend(sockets);
            return Ok(base_port);
        }
    }
    bail!("cannot reserve {port_count} consecutive ports in {range:?}; pass --base-port")
}

fn read_port_range() -> Result<Range<u16>> {
    let text = env::var(PORT_RANGE_VARIABLE).unwrap_or_default();
    if text.trim().is_empty() {
        return Ok(DEFAULT_PORT_RANGE);
    }
    (text.split_once('-'))
        .and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?))
        .filter(|range| range.start > 0 && !range.is_empty())
        .with_context(|| format!("{PORT_RANGE_VARIABLE} is {text:?}; expected START-END"))
}

/// Fails unless a listener can bind each port of `node_count` nodes.
pub fn check_ports_available(base_port: u16, node_count: usize) -> Result<()> {
    let (ports, port_count) = (base_port..=u16::MAX, node_count * usize::from(PORTS_PER_NODE));
    ensure!(ports.len() >= port_count, "--base-port {base_port} leaves under {port_count} ports");
    for port in ports.take(port_count) {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        probe_address(address).with_context(|| {
            format!(
                "cannot listen on {address}; stop the program that uses the port, \
                 or create a devnet with another --base-port"
            )
        })?;
    }
    Ok(())
}

/// Binds without listening. A child process that another thread spawns holds a copy of the socket
/// until its `exec`, and a copy that listened would keep the port from the node.
fn probe_address(address: SocketAddr) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserves_disjoint_ranges_without_a_running_node() {
        let [first, second] = [4, 4].map(|node_count| find_free_base_port(node_count).unwrap());
        assert!(first.abs_diff(second) > 4 * PORTS_PER_NODE, "{first} and {second}");
        check_ports_available(first, 4).unwrap();
    }
}
