//! The Noise IK handshake, followed by a key confirmation from the initiator.
//!
//! The first IK message can be replayed. The confirmation depends on the responder's ephemeral
//! key, so a connection reaches its link only if the initiator is live.

use std::{net::IpAddr, ops::RangeInclusive, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use snow::{
    Builder,
    params::DHChoice,
    resolvers::{CryptoResolver, DefaultResolver},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::Instant,
};
use zeroize::Zeroizing;

use crate::{
    PeerId, PeerKey,
    address::resolve_peer,
    error::ConnectionError,
    record::{RecordStream, TAG_BYTES},
    shared::Shared,
    socket::{configure_stream, connect_socket},
};

/// The version of the handshake itself. Whatever follows it has a negotiated wire version.
const HANDSHAKE_VERSION: u16 = 2;
const NOISE_PROTOCOL: &str = "Noise_IK_25519_AESGCM_SHA256";
const PROLOGUE_DOMAIN: &[u8] = b"dervanta-transport";
const KEY_BYTES: usize = 32;
const RESPONSE_BYTES: usize = KEY_BYTES + size_of::<Payload>() + TAG_BYTES;
const REQUEST_BYTES: usize = RESPONSE_BYTES + KEY_BYTES + TAG_BYTES;

/// A random value for each start of a node, which distinguishes a restart from a second dial.
pub(crate) type Incarnation = [u8; 8];

/// The sender's incarnation, then its lowest and its highest wire version.
type Payload = [u8; size_of::<Incarnation>() + 2];

/// Returns the public key of the X25519 key `secret`.
pub fn derive_peer_key(secret: &[u8; 32]) -> PeerKey {
    let mut key_pair =
        DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("snow is built with Curve25519");
    key_pair.set(secret);
    PeerKey(key_pair.pubkey().try_into().expect("an X25519 public key has 32 bytes"))
}

/// The local inputs of every handshake.
pub(crate) struct Identity {
    secret_key: Zeroizing<[u8; 32]>,
    prologue: Vec<u8>,
    payload: Payload,
    pub key: PeerKey,
}

impl Identity {
    pub fn new(
        secret_key: [u8; 32],
        network_id: [u8; 32],
        wire_versions: &RangeInclusive<u8>,
    ) -> Self {
        let mut payload: Payload = rand::random();
        payload[size_of::<Incarnation>()..]
            .copy_from_slice(&[*wire_versions.start(), *wire_versions.end()]);
        Self {
            key: derive_peer_key(&secret_key),
            secret_key: Zeroizing::new(secret_key),
            prologue: [PROLOGUE_DOMAIN, &HANDSHAKE_VERSION.to_be_bytes(), &network_id].concat(),
            payload,
        }
    }

    /// Returns the incarnation in a peer's `payload`, and the highest wire version of both ends.
    fn negotiate_version(&self, payload: Payload) -> Result<(Incarnation, u8), ConnectionError> {
        let [.., local_min, local_max] = self.payload;
        let [incarnation @ .., remote_min, remote_max] = payload;
        let wire_version = local_max.min(remote_max);
        if wire_version < local_min.max(remote_min) {
            let (local, remote) = (local_min..=local_max, remote_min..=remote_max);
            return Err(ConnectionError::NoCommonVersion { local, remote });
        }
        Ok((incarnation, wire_version))
    }

    fn create_builder(&self) -> Result<Builder<'_>, snow::Error> {
        Builder::new(NOISE_PROTOCOL.parse()?)
            .local_private_key(&*self.secret_key)?
            .prologue(&self.prologue)
    }
}

/// What a handshake established about the other end.
#[derive(Clone, Copy)]
pub(crate) struct Remote {
    pub id: PeerId,
    pub key: PeerKey,
    pub incarnation: Incarnation,
    pub wire_version: u8,
    pub is_initiator: bool,
}

/// The result of a successful handshake.
pub(crate) struct Session {
    pub stream: RecordStream,
    pub remote: Remote,
    /// Time from this end's handshake message to the peer's next one.
    pub round_trip: Duration,
}

pub(crate) async fn dial_peer(
    shared: &Arc<Shared>,
    id: PeerId,
    failure_count: usize,
) -> Result<Session, ConnectionError> {
    apply_timeout(shared, async {
        let peer = shared.address_book.read().get_dial_target(id, failure_count).cloned();
        let peer = peer.ok_or(ConnectionError::UnknownPeer(id))?;
        if let Some(emulator) = &shared.emulator {
            tokio::time::sleep(emulator.sample_handshake_delay(id)).await;
        }
        shared.wait_until_unblocked(id).await;
        let mut addresses = resolve_peer(shared, &peer).await?;
        // An address can also accept the connection and fail the handshake.
        if failure_count > 0 {
            addresses.shuffle(&mut rand::rng());
        }
        let mut socket = connect_socket(addresses).await?;
        configure_stream(&socket)?;

        let builder = shared.identity.create_builder()?;
        let mut noise = builder.remote_public_key(&peer.key.0)?.build_initiator()?;
        let mut request = [0; REQUEST_BYTES];
        noise.write_message(&shared.identity.payload, &mut request)?;
        let start_time = Instant::now();
        socket.write_all(&request).await?;

        let mut response = [0; RESPONSE_BYTES];
        socket.read_exact(&mut response).await?;
        let round_trip = start_time.elapsed();
        let mut payload = Payload::default();
        noise.read_message(&response, &mut payload)?;
        let (incarnation, wire_version) = shared.identity.negotiate_version(payload)?;

        let mut cipher = noise.into_transport_mode()?;
        let mut confirmation = [0; TAG_BYTES];
        cipher.write_message(&[], &mut confirmation)?;
        socket.write_all(&confirmation).await?;

        let remote = Remote { id, key: peer.key, incarnation, wire_version, is_initiator: false };
        Ok(Session { stream: RecordStream::new(socket, cipher), remote, round_trip })
    })
    .await
}

/// Runs the handshake of an inbound connection from `address`, and passes it to its link.
pub(crate) async fn accept_peer(
    shared: &Arc<Shared>,
    mut socket: TcpStream,
    address: IpAddr,
) -> Result<(), ConnectionError> {
    apply_timeout(shared, async {
        let mut request = [0; REQUEST_BYTES];
        socket.read_exact(&mut request).await?;
        let mut noise = shared.identity.create_builder()?.build_responder()?;
        let mut payload = Payload::default();
        noise.read_message(&request, &mut payload)?;

        let key = noise.get_remote_static().and_then(|key| key.try_into().ok());
        let key = PeerKey(key.ok_or(snow::Error::Input)?);
        if let Some(id) = shared.authorize_key(&key, address)? {
            shared.wait_until_unblocked(id).await;
        }

        configure_stream(&socket)?;
        let mut response = [0; RESPONSE_BYTES];
        noise.write_message(&shared.identity.payload, &mut response)?;
        let start_time = Instant::now();
        socket.write_all(&response).await?;
        // The response comes first, so that the initiator also learns why the connection fails.
        let (incarnation, wire_version) = shared.identity.negotiate_version(payload)?;

        let mut cipher = noise.into_transport_mode()?;
        let mut confirmation = [0; TAG_BYTES];
        socket.read_exact(&mut confirmation).await?;
        cipher.read_message(&confirmation, &mut [])?;

        shared.add_inbound_session(key, address, |id| Session {
            stream: RecordStream::new(socket, cipher),
            remote: Remote { id, key, incarnation, wire_version, is_initiator: true },
            round_trip: start_time.elapsed(),
        })
    })
    .await
}

async fn apply_timeout<T>(
    shared: &Shared,
    handshake: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let timeout = shared.timeouts.handshake;
    // The box keeps the large Noise state from being copied into each enclosing future.
    let result = tokio::time::timeout(timeout, Box::pin(handshake)).await;
    result.unwrap_or(Err(ConnectionError::Timeout { operation: "handshake", timeout }))
}
