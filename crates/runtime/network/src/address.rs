//! The form of a peer's address, and the classes of IP addresses.

use std::hash::RandomState;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

const MAX_HOST_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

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

pub(crate) fn is_unicast(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) if address.is_broadcast() || address.octets()[0] == 0 => false,
        address => !address.is_unspecified() && !address.is_multicast(),
    }
}

/// Returns whether `address` names different machines in different networks.
pub(crate) fn is_internal(address: IpAddr) -> bool {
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

/// Whether the chain is private: at least half of its validators have internal addresses.
#[derive(Default)]
pub(crate) struct PrivateChainCheck {
    /// Selects the sample. It is constant, so that repeated samples give faulty peers no more chances.
    pub hasher: RandomState,
    pub result: Mutex<Option<SampleResult>>,
}

#[derive(Clone, Copy)]
pub(crate) struct SampleResult {
    pub is_private: bool,
    pub sampled_at: Instant,
    pub lifetime: Duration,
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
