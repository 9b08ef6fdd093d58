//! Finds the client behind the operator's reverse proxies.

use std::net::IpAddr;
use std::str::FromStr;

use axum::http::HeaderMap;
use ipnet::IpNet;

/// An address or a CIDR prefix whose `X-Forwarded-For` header names the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TrustedProxy(IpNet);

impl FromStr for TrustedProxy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let prefix = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        prefix.map(Self).map_err(|_| "expected an IP address, or a prefix such as 10.0.0.0/24")
    }
}

/// Returns the last untrusted address on the path to `peer`. Each proxy appends its own peer to
/// `X-Forwarded-For`, so the client controls only the entries before that one.
pub(crate) fn find_client_address(
    proxies: &[TrustedProxy],
    peer: IpAddr,
    headers: &HeaderMap,
) -> IpAddr {
    let values = headers.get_all("x-forwarded-for");
    let mut hops = (values.iter().flat_map(|value| value.as_bytes().split(|&byte| byte == b',')))
        .filter(|entry| !entry.trim_ascii().is_empty())
        .map(|entry| parse_hop(str::from_utf8(entry).ok()?));
    let mut address = peer;
    while proxies.iter().any(|proxy| proxy.0.contains(&address.to_canonical()))
        && let Some(Some(previous_address)) = hops.next_back()
    {
        address = previous_address;
    }
    address.to_canonical()
}

/// Parses an address that may have quotes, brackets, a zone or a port.
fn parse_hop(entry: &str) -> Option<IpAddr> {
    let entry = entry.trim().trim_matches('"');
    let host = entry.strip_prefix('[').unwrap_or(entry).split([']', '%']).next()?;
    host.parse().ok().or_else(|| {
        let (address, port) = host.rsplit_once(':')?;
        port.parse::<u16>().ok().and(address.parse().ok())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_entries_that_trusted_proxies_appended() {
        let proxies = ["127.0.0.1", "10.0.0.0/24"].map(|text| text.parse().unwrap());
        let cases: [(_, &[_], _); 18] = [
            ("192.0.2.1", &["192.0.2.9"], "192.0.2.1"),
            ("127.0.0.1", &[], "127.0.0.1"),
            ("127.0.0.1", &["192.0.2.9, 192.0.2.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.9", "2001:db8::1"], "2001:db8::1"),
            ("127.0.0.1", &["192.0.2.9, 192.0.2.1, 10.0.0.7"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.9, unknown"], "127.0.0.1"),
            ("::ffff:127.0.0.1", &["192.0.2.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.1:54321"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.1:54321, 10.0.0.7:443"], "192.0.2.1"),
            ("127.0.0.1", &["[2001:db8::1]"], "2001:db8::1"),
            ("127.0.0.1", &["[2001:db8::1]:54321"], "2001:db8::1"),
            ("127.0.0.1", &["\"[2001:db8::1]:54321\""], "2001:db8::1"),
            ("127.0.0.1", &["2001:db8::1:54321"], "2001:db8::1"),
            ("127.0.0.1", &["[fe80::1%eth0]:54321"], "fe80::1"),
            ("127.0.0.1", &["::ffff:192.0.2.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.1, ,"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.9, 192.0.2.1:http"], "127.0.0.1"),
            ("127.0.0.1", &["192.0.2.9, example.org:80"], "127.0.0.1"),
        ];
        for (peer, values, expected) in cases {
            let mut headers = HeaderMap::new();
            for value in values {
                headers.append("x-forwarded-for", value.parse().unwrap());
            }
            let address = find_client_address(&proxies, peer.parse().unwrap(), &headers);
            assert_eq!(address.to_string(), expected, "{values:?} from {peer}");
        }
    }
}
