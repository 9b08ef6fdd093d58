//! The loopback ports of a devnet.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// One each for peers, the API and metrics.
pub(super) const PORTS_PER_NODE: u16 = 3;
/// Below Linux's ephemeral range, from which an outgoing connection could take a node's port.
const RANDOM_BASE_PORTS: Range<u16> = 10_000..30_000;
const MAX_ATTEMPT_COUNT: usize = 100;

/// Returns a random `--base-port` whose ports are all free, so that tests can run concurrently.
pub fn find_free_base_port(node_count: u16) -> Result<u16> {
    (0..MAX_ATTEMPT_COUNT)
        .map(|_| rand::random_range(RANDOM_BASE_PORTS))
        .find(|&base_port| check_ports_available(base_port, node_count.into()).is_ok())
        .with_context(|| format!("no range of ports is free for node_count {node_count}"))
}

/// Fails unless a listener can bind each port of `node_count` nodes.
pub(super) fn check_ports_available(base_port: u16, node_count: usize) -> Result<()> {
    for port in (base_port..=u16::MAX).take(node_count * usize::from(PORTS_PER_NODE)) {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        TcpListener::bind(address).with_context(|| {
            format!(
                "cannot listen on {address}; stop the program that uses the port, \
                 or create a devnet with another --base-port"
            )
        })?;
    }
    Ok(())
}
