//! The UDP sockets of a node, and the parameters of its QUIC connections.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use aws_lc_rs::hmac;
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig,
};
use quinn_proto::RandomConnectionIdGenerator;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    Priority,
    congestion::LossTolerantWindow,
    tls::{create_client_crypto, create_server_crypto},
};

/// Time after which a dial also tries the next address, as in RFC 8305.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const MAX_DIALED_ADDRESS_COUNT: usize = 8;
/// The common default of `net.core.rmem_max` on Linux, so no node depends on a sysctl.
const SOCKET_RECEIVE_BUFFER_BYTES: usize = 208 << 10;
/// Bounds the node's packets in the interface's queue, where no priority can overtake them.
const SOCKET_SEND_BUFFER_BYTES: usize = 64 << 10;
/// Also bounds the bytes of one priority that have left the send queue and cannot expire.
const STREAM_WINDOW_BYTES: u32 = 384 << 10;
/// Exceeds the sum of the streams' windows, so that no stream can block another.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
const UNAUTHENTICATED_WINDOW_BYTES: u32 = 16 << 10;
/// A lost first packet is sent again after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(150);
const CONNECTION_ID_BYTES: usize = 8;
const SERVER_NAME: &str = "dervanta";

/// Dials have their own sockets, because the listen address may have no route to a peer.
#[derive(Clone)]
pub(crate) struct Endpoints {
    pub listener: Endpoint,
    /// One for each address family that the host supports.
    dialers: Vec<Endpoint>,
    client_config: ClientConfig,
}

impl Endpoints {
    pub fn bind_sockets(listen_address: SocketAddr, secret_key: &[u8; 32]) -> io::Result<Self> {
        let transport_config = Arc::new(create_transport_config());
        let mut server_config =
            ServerConfig::with_crypto(create_server_crypto().map_err(io::Error::other)?);
        server_config.transport_config(Arc::clone(&transport_config)).migration(false);
        let mut client_config =
            ClientConfig::new(create_client_crypto().map_err(io::Error::other)?);
        client_config.transport_config(transport_config);

        let config = create_endpoint_config(secret_key);
        let listener = bind_endpoint(listen_address, &config, Some(server_config))?;
        let dialers = [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()]
            .into_iter()
            .filter_map(|address| bind_endpoint((address, 0).into(), &config, None).ok())
            .collect();
        Ok(Self { listener, dialers, client_config })
    }

    /// Connects to whichever of `addresses` accepts first. An attempt starts when the previous one
    /// fails or after [`CONNECTION_ATTEMPT_DELAY`], so an address that drops packets hides no other.
    pub async fn open_connection(&self, addresses: Vec<SocketAddr>) -> io::Result<Connection> {
        let mut addresses = addresses.into_iter().take(MAX_DIALED_ADDRESS_COUNT);
        let mut attempts = JoinSet::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        loop {
            if let Some(address) = addresses.next() {
                let attempt = self.start_attempt(address);
                attempts.spawn(async move { Ok(attempt?.await?) });
            }
            tokio::select! {
                result = attempts.join_next() => match result.transpose()? {
                    Some(Ok(connection)) => return Ok(connection),
                    Some(Err(error)) => last_error = error,
                    None => return Err(last_error),
                },
                () = sleep(CONNECTION_ATTEMPT_DELAY), if addresses.len() > 0 => {}
            }
        }
    }

    fn start_attempt(&self, address: SocketAddr) -> io::Result<quinn::Connecting> {
        let has_family = |dialer: &&Endpoint| {
            dialer.local_addr().is_ok_and(|local| local.is_ipv4() == address.is_ipv4())
        };
        let dialer = self.dialers.iter().find(has_family).ok_or(io::ErrorKind::AddrNotAvailable)?;
        dialer
            .connect_with(self.client_config.clone(), address, SERVER_NAME)
            .map_err(io::Error::other)
    }

    pub fn close_connections(&self) {
        for endpoint in self.dialers.iter().chain([&self.listener]) {
            endpoint.close(0_u32.into(), &[]);
        }
    }
}

fn create_transport_config() -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams((Priority::ALL.len() as u32).into())
        .max_concurrent_uni_streams(0_u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(UNAUTHENTICATED_WINDOW_BYTES.into())
        .send_window(CONNECTION_WINDOW_BYTES.into())
        .initial_rtt(INITIAL_ROUND_TRIP)
        // The link's own timeouts end every connection.
        .max_idle_timeout(None)
        .congestion_controller_factory(Arc::new(LossTolerantWindow::new()));
    config
}

/// The reset key survives a restart, so the new process resets the old one's inbound connections.
fn create_endpoint_config(secret_key: &[u8; 32]) -> EndpointConfig {
    let reset_key =
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret_key), b"dervanta/stateless-reset");
    let mut config =
        EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_key.as_ref())));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
    config
}

fn bind_endpoint(
    address: SocketAddr,
    config: &EndpointConfig,
    server_config: Option<ServerConfig>,
) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    let options = socket2::SockRef::from(&socket);
    options.set_recv_buffer_size(SOCKET_RECEIVE_BUFFER_BYTES)?;
    options.set_send_buffer_size(SOCKET_SEND_BUFFER_BYTES)?;
    Endpoint::new(config.clone(), server_config, socket, Arc::new(TokioRuntime))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connects_to_the_second_address_while_the_first_drops_packets() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let unread_socket = UdpSocket::bind(any_port).unwrap();
        let endpoints = Endpoints::bind_sockets(any_port, &[1; 32]).unwrap();
        let addresses =
            [unread_socket.local_addr(), endpoints.listener.local_addr()].map(Result::unwrap);

        let accept = async { endpoints.listener.accept().await.unwrap().await };
        let handshake = async { tokio::join!(endpoints.open_connection(addresses.into()), accept) };
        let (result, _) = tokio::time::timeout(Duration::from_secs(30), handshake).await.unwrap();
        assert_eq!(result.unwrap().remote_address(), addresses[1]);
    }
}
