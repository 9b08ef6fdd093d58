//! The Noise IK handshake, followed by a key confirmation from the initiator.
//!
//! The first IK message can be replayed. The confirmation depends on the responder's ephemeral
//! key, so a connection reaches its link only if the initiator is live.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::seq::SliceRandom;
use snow::HandshakeState;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::error::ConnectionError;
use crate::record::{RecordStream, TAG_BYTES};
use crate::resolver::resolve_peer;
use crate::session::{Incarnation, Payload, Remote, Session};
use crate::shared::Shared;
use crate::socket::{configure_stream, connect_socket};
use crate::{Peer, PeerId, PeerKey};

const KEY_BYTES: usize = 32;
const RESPONSE_BYTES: usize = KEY_BYTES + size_of::<Payload>() + TAG_BYTES;
const REQUEST_BYTES: usize = RESPONSE_BYTES + KEY_BYTES + TAG_BYTES;

/// Connects to `peer`, and sends the first message of the handshake. Only a first attempt takes the
/// cached addresses of its name.
async fn send_request(
    shared: &Arc<Shared>,
    id: PeerId,
    peer: &Peer,
    is_first_attempt: bool,
) -> Result<(TcpStream, HandshakeState), ConnectionError> {
    if let Some(emulator) = &shared.emulator {
        tokio::time::sleep(emulator.sample_handshake_delay(id)).await;
    }
    shared.wait_until_unblocked(id).await;
    let mut addresses = resolve_peer(shared, peer, is_first_attempt).await?;
    // An address can also accept the connection and fail the handshake.
    if !is_first_attempt {
        addresses.shuffle(&mut rand::rng());
    }
    let mut socket = connect_socket(addresses).await?;
    configure_stream(&socket)?;

    let builder = shared.identity.create_builder()?;
    let mut noise = builder.remote_public_key(&peer.key.0)?.build_initiator()?;
    let mut request = [0; REQUEST_BYTES];
    noise.write_message(&shared.identity.payload, &mut request)?;
    socket.write_all(&request).await?;
    Ok((socket, noise))
}

/// Shows `id` that its registered address can be dialed. Without a confirmation, the handshake
/// replaces no connection.
pub(crate) async fn dial_back(shared: &Arc<Shared>, id: PeerId) -> Result<(), ConnectionError> {
    apply_timeout(shared, async {
        let peer = shared.address_book.read().get_peer(id).cloned();
        let peer = peer.ok_or(ConnectionError::UnknownPeer(id))?;
        let (mut socket, _) = send_request(shared, id, &peer, false).await?;
        socket.read_exact(&mut [0; RESPONSE_BYTES]).await?;
        Ok(())
    })
    .await
}

pub(crate) async fn dial_peer(
    shared: &Arc<Shared>,
    id: PeerId,
    failure_count: usize,
) -> Result<Session, ConnectionError> {
    let peer = shared.address_book.read().get_dial_target(id, failure_count).cloned();
    let peer = peer.ok_or(ConnectionError::UnknownPeer(id))?;
    // Each of the two round trips has its own timeout, like the responder's one. A dial then
    // succeeds on any path on which a ping does.
    let request = send_request(shared, id, &peer, failure_count == 0);
    let (mut socket, mut noise) = apply_timeout(shared, request).await?;
    apply_timeout(shared, async {
        let start_time = Instant::now();
        let mut response = [0; RESPONSE_BYTES];
        socket.read_exact(&mut response).await?;
        let round_trip = start_time.elapsed();
        let mut payload = Payload::default();
        noise.read_message(&response, &mut payload)?;
        let incarnation = check_payload(shared, &socket, payload)?;

        let mut cipher = noise.into_transport_mode()?;
        let mut confirmation = [0; TAG_BYTES];
        cipher.write_message(&[], &mut confirmation)?;
        socket.write_all(&confirmation).await?;

        let remote = Remote { id, key: peer.key, incarnation, is_initiator: false };
        Ok(Session { stream: RecordStream::new(socket, cipher), remote, round_trip })
    })
    .await
}

/// Runs the handshake of an inbound connection from `address`, and passes it to its link.
pub(crate) async fn accept_peer(
    shared: &Arc<Shared>,
    mut socket: TcpStream,
    address: IpAddr,
) -> Result<PeerId, ConnectionError> {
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
            shared.was_dialed.fetch_or(id < PeerId::FIRST_SEED, Relaxed);
        }

        configure_stream(&socket)?;
        let mut response = [0; RESPONSE_BYTES];
        noise.write_message(&shared.identity.payload, &mut response)?;
        let start_time = Instant::now();
        socket.write_all(&response).await?;
        // The response comes first, so that the initiator also learns why the connection fails.
        let incarnation = check_payload(shared, &socket, payload)?;

        let mut cipher = noise.into_transport_mode()?;
        let mut confirmation = [0; TAG_BYTES];
        socket.read_exact(&mut confirmation).await?;
        cipher.read_message(&confirmation, &mut [])?;

        shared.add_inbound_session(key, address, |id| Session {
            stream: RecordStream::new(socket, cipher),
            remote: Remote { id, key, incarnation, is_initiator: true },
            round_trip: start_time.elapsed(),
        })
    })
    .await
}

/// Warns of a peer with another wire version, because only an operator can resolve that.
fn check_payload(
    shared: &Shared,
    socket: &TcpStream,
    payload: Payload,
) -> Result<Incarnation, ConnectionError> {
    let address = socket.peer_addr()?;
    shared.identity.check_payload(payload).inspect_err(|error| {
        tracing::warn!(event = "wire_version_mismatch", %address, "{error}");
    })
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
