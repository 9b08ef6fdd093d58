//! The ports of a node.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

/// What a node serves, in order of port.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Service {
    Peers,
    Api,
    Metrics,
}

/// One for each [`Service`].
pub(crate) const PORTS_PER_NODE: u16 = 3;
/// Below Linux's ephemeral range, from which an outgoing connection could take a node's port.
const RANDOM_BASE_PORTS: Range<u16> = 10_000..30_000;
const MAX_ATTEMPT_COUNT: usize = 100;

/// Returns a random `--base-port` whose ports are all free, so that tests can run concurrently.
///
/// The environment variable `DERVANTA_TEST_BASE_PORTS`, such as `15000-15900`, narrows the choice.
pub fn find_free_base_port(node_count: u16) -> Result<u16> {
    find_free_base_port_in_subrange(node_count, 0, 1)
}

/// Like [`find_free_base_port`], within one of `subrange_count` equal parts of the range. Tests
/// that stop nodes use different parts, because the ports of a stopped node appear free.
pub fn find_free_base_port_in_subrange(
    node_count: u16,
    subrange_index: u16,
    subrange_count: u16,
) -> Result<u16> {
    let base_ports = match std::env::var("DERVANTA_TEST_BASE_PORTS") {
        Ok(text) => (text.split_once('-'))
            .and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?))
            .filter(|range| !range.is_empty())
            .with_context(|| format!("DERVANTA_TEST_BASE_PORTS is {text:?}; expected START-END"))?,
        Err(_) => RANDOM_BASE_PORTS,
    };
    let length = (base_ports.end - base_ports.start) / subrange_count;
    let start = base_ports.start + subrange_index * length;
    let base_ports =
        start..=start + length.saturating_sub(PORTS_PER_NODE.saturating_mul(node_count));
    (0..MAX_ATTEMPT_COUNT)
        .map(|_| rand::random_range(base_ports.clone()))
        .find(|&base_port| check_ports_available(base_port, node_count.into()).is_ok())
        .with_context(|| format!("no range of ports is free for node_count {node_count}"))
}

/// Fails unless a listener can bind each port of `node_count` nodes.
pub(crate) fn check_ports_available(base_port: u16, node_count: usize) -> Result<()> {
    let (ports, port_count) = (base_port..=u16::MAX, node_count * usize::from(PORTS_PER_NODE));
    ensure!(ports.len() >= port_count, "--base-port {base_port} leaves under {port_count} ports");
    for port in ports.take(port_count) {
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
