//! The Noise IK handshake inside a QUIC connection, followed by a confirmation from the initiator.
//!
//! Its prologue holds a secret of the TLS session. It therefore authenticates that session, and
//! fails if it is relayed or replayed into another. Noise encrypts nothing after the confirmation.

use std::{io, ops::RangeInclusive, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use snow::{
    Builder, HandshakeState,
    params::DHChoice,
    resolvers::{CryptoResolver, DefaultResolver},
};
use tokio::time::Instant;
use zeroize::Zeroizing;

use crate::{
    PeerId, PeerKey, address::resolve_peer, error::ConnectionError, record::Streams, shared::Shared,
};

/// The version of the handshake itself. Whatever follows it has a negotiated wire version.
const HANDSHAKE_VERSION: u16 = 2;
const NOISE_PROTOCOL: &str = "Noise_IK_25519_AESGCM_SHA256";
const PROLOGUE_DOMAIN: &[u8] = b"dervanta-transport";
const KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
/// The channel binding of RFC 9266.
const EXPORTER_LABEL: &[u8] = b"EXPORTER-Channel-Binding";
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

    /// Returns the state of the initiator if `responder_key` is present, and else of the responder.
    fn start_handshake(
        &self,
        connection: &quinn::Connection,
        responder_key: Option<&PeerKey>,
    ) -> Result<HandshakeState, snow::Error> {
        let mut channel_binding = [0; 32];
        connection
            .export_keying_material(&mut channel_binding, EXPORTER_LABEL, &[])
            .map_err(|_| snow::Error::Input)?;
        let prologue = [&self.prologue[..], &channel_binding].concat();
        let builder = Builder::new(NOISE_PROTOCOL.parse()?)
            .local_private_key(&*self.secret_key)?
            .prologue(&prologue)?;
        match responder_key {
            Some(key) => builder.remote_public_key(&key.0)?.build_initiator(),
            None => builder.build_responder(),
        }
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
    pub streams: Streams,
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
        let endpoints = shared.endpoints.lock().clone().ok_or(ConnectionError::ShutDown)?;
        let mut streams = Streams::open(endpoints.open_connection(addresses).await?).await?;

        let mut noise = shared.identity.start_handshake(&streams.connection, Some(&peer.key))?;
        let mut request = [0; REQUEST_BYTES];
        noise.write_message(&shared.identity.payload, &mut request)?;
        let start_time = Instant::now();
        streams.write_handshake_message(&request).await?;

        let mut response = [0; RESPONSE_BYTES];
        streams.read_handshake_message(&mut response).await?;
        let round_trip = start_time.elapsed();
        let mut payload = Payload::default();
        noise.read_message(&response, &mut payload)?;
        let (incarnation, wire_version) = shared.identity.negotiate_version(payload)?;

        let mut cipher = noise.into_transport_mode()?;
        let mut confirmation = [0; TAG_BYTES];
        cipher.write_message(&[], &mut confirmation)?;
        streams.write_handshake_message(&confirmation).await?;

        let remote = Remote { id, key: peer.key, incarnation, wire_version, is_initiator: false };
        Ok(Session { streams, remote, round_trip })
    })
    .await
}

/// Runs the handshake of an inbound connection, and passes it to its link.
pub(crate) async fn accept_peer(
    shared: &Arc<Shared>,
    incoming: quinn::Incoming,
) -> Result<(), ConnectionError> {
    apply_timeout(shared, async {
        let address = incoming.remote_address().ip();
        let mut streams = Streams::open(incoming.await.map_err(io::Error::from)?).await?;
        let mut request = [0; REQUEST_BYTES];
        streams.read_handshake_message(&mut request).await?;
        let mut noise = shared.identity.start_handshake(&streams.connection, None)?;
        let mut payload = Payload::default();
        noise.read_message(&request, &mut payload)?;

        let key = noise.get_remote_static().and_then(|key| key.try_into().ok());
        let key = PeerKey(key.ok_or(snow::Error::Input)?);
        if let Some(id) = shared.authorize_key(&key, address)? {
            shared.wait_until_unblocked(id).await;
        }

        let mut response = [0; RESPONSE_BYTES];
        noise.write_message(&shared.identity.payload, &mut response)?;
        let start_time = Instant::now();
        streams.write_handshake_message(&response).await?;

        let mut confirmation = [0; TAG_BYTES];
        let read_result = streams.read_handshake_message(&mut confirmation).await;
        // The response has arrived by now, so the initiator also learns why the connection fails.
        let (incarnation, wire_version) = shared.identity.negotiate_version(payload)?;
        read_result?;
        noise.into_transport_mode()?.read_message(&confirmation, &mut [])?;

        shared.add_inbound_session(key, address, |id| Session {
            streams,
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
