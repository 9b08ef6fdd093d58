//! The form of a peer's address, and which of its resolved addresses may be dialed.
//!
//! Any validator can register any address. It must not direct the dials of every other node at that
//! node's own machine or internal network, unless the whole chain runs on such addresses.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tokio::{net::lookup_host, sync::Mutex, time::Instant};

use crate::{Peer, error::ConnectionError, shared::Shared};

const MAX_HOST_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;
/// With 30% faulty peers, they make up half of a sample of this size with probability 0.05%.
const SAMPLED_PEER_COUNT: usize = 63;
/// Time for which the first sample's result holds. It doubles, since only a new chain's names are
/// likely to start resolving.
const MIN_SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_SAMPLE_LIFETIME: Duration = Duration::from_secs(300);

/// Text that no peer could dial.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {address:?} cannot be dialed: {reason}")]
pub struct AddressError {
    address: String,
    reason: &'static str,
}

/// Returns `text` if it is `HOST:PORT`, with a DNS name or a unicast IP address and a nonzero port.
pub fn parse_address(text: &str) -> Result<String, AddressError> {
    let create_error = |reason| AddressError { address: text.to_owned(), reason };
    let (host, port) = text.rsplit_once(':').ok_or_else(|| create_error("expected HOST:PORT"))?;
    if !matches!(port.parse::<u16>(), Ok(1..)) {
        return Err(create_error("expected HOST:PORT with a port from 1 to 65535"));
    }
    match text.parse::<SocketAddr>() {
        Ok(address) if !is_unicast(address.ip()) => {
            Err(create_error("expected the address of one machine"))
        }
        Err(_) if !is_host_name(host) => Err(create_error(
            "expected a DNS name, an IPv4 address or a bracketed IPv6 address as HOST",
        )),
        _ => Ok(text.to_owned()),
    }
}

fn is_host_name(text: &str) -> bool {
    let name = text.strip_suffix('.').unwrap_or(text);
    let is_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let is_numeric = name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    text.len() <= MAX_HOST_NAME_BYTES && name.split('.').all(is_label) && !is_numeric
}

fn is_unicast(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) if address.is_broadcast() || address.octets()[0] == 0 => false,
        address => !address.is_unspecified() && !address.is_multicast(),
    }
}

/// Returns whether `address` names different machines in different networks.
fn is_internal(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => {
            let is_carrier_grade_nat = matches!(address.octets(), [100, 64..128, ..]);
            address.is_loopback()
                || address.is_private()
                || address.is_link_local()
                || is_carrier_grade_nat
        }
        IpAddr::V6(address) => {
            address.is_loopback() || address.is_unique_local() || address.is_unicast_link_local()
        }
    }
}

/// Whether the chain is private: at least half of its registered peers have internal addresses.
#[derive(Default)]
pub(crate) struct PrivateChainCheck {
    /// Selects the sample. It is constant, so that repeated samples give faulty peers no more chances.
    hasher: RandomState,
    result: Mutex<Option<SampleResult>>,
}

#[derive(Clone, Copy)]
struct SampleResult {
    is_private: bool,
    sampled_at: Instant,
    lifetime: Duration,
}

/// Returns the addresses at which `peer` may be dialed. A seed's are the operator's own choice.
pub(crate) async fn resolve_peer(
    shared: &Arc<Shared>,
    peer: &Peer,
) -> Result<Vec<SocketAddr>, ConnectionError> {
    let mut addresses: Vec<_> = lookup_host(&peer.address).await?.collect();
    addresses.retain(|address| is_unicast(address.ip()));
    if addresses.iter().any(|address| is_internal(address.ip()))
        && !shared.address_book.read().is_seed(peer)
        // As a task, the check outlives a dial that times out.
        && !tokio::spawn(is_private_chain(Arc::clone(shared))).await.unwrap_or(false)
    {
        addresses.retain(|address| !is_internal(address.ip()));
    }
    if addresses.is_empty() {
        return Err(ConnectionError::NoPublicAddress(peer.address.clone()));
    }
    Ok(addresses)
}

async fn is_private_chain(shared: Arc<Shared>) -> bool {
    let check = &shared.private_chain_check;
    let mut result = check.result.lock().await;
    let lifetime = match *result {
        Some(held) if held.sampled_at.elapsed() < held.lifetime => return held.is_private,
        Some(held) => MAX_SAMPLE_LIFETIME.min(held.lifetime * 2),
        None => MIN_SAMPLE_LIFETIME,
    };
    let sample: Vec<_> = {
        let address_book = shared.address_book.read();
        let mut peers: Vec<_> = address_book.iter_registered_peers().collect();
        peers.sort_by_cached_key(|peer| check.hasher.hash_one(peer.key));
        peers.iter().take(SAMPLED_PEER_COUNT).map(|peer| peer.address.clone()).collect()
    };
    let mut missing_count = sample.len().div_ceil(2);
    for address in sample {
        // A name that does not resolve counts as public.
        if missing_count > 0
            && let Ok(mut addresses) = lookup_host(address).await
        {
            missing_count -= usize::from(addresses.any(|address| is_internal(address.ip())));
        }
    }
    let is_private = missing_count == 0;
    *result = Some(SampleResult { is_private, sampled_at: Instant::now(), lifetime });
    is_private
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_addresses_that_a_peer_can_dial() {
        for text in ["a.example.com:7000", "example.com.:1", "host_1:1", "127.0.0.1:1", "[::1]:1"] {
            assert_eq!(parse_address(text).as_deref(), Ok(text));
        }
        let invalid_texts = "host :1 host:0 host:65536 http://host:7000 user@host:1 host:1/path \
            0.0.0.0:7000 [::]:1 [::ffff:0.0.0.0]:1 ::1:7000 224.0.0.1:1 255.255.255.255:1 0:1 1.2.3.256:1 a..b:1";
        for text in invalid_texts.split_whitespace() {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn classifies_internal_addresses() {
        let check_text = |text: &str| is_internal(text.parse().unwrap());
        let internal_texts =
            "127.9.0.1 10.0.0.1 100.64.0.1 169.254.0.1 ::1 ::ffff:10.0.0.1 fd00::1 fe80::1";
        assert!(internal_texts.split(' ').all(check_text));
        assert!(!["192.0.2.1", "100.128.0.1", "2001:db8::1"].into_iter().any(check_text));
    }
}
