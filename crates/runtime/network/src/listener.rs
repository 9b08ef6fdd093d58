//! The task that accepts inbound connections.

use std::{
    collections::BTreeMap, future::poll_fn, net::SocketAddr, sync::Arc, task::Poll, time::Duration,
};

use tokio::task::JoinSet;
use tracing::{debug, warn};

use crate::{
    PeerId,
    descriptors::{check_inbound_descriptor, get_descriptor_limit},
    error::ConnectionError,
    handshake::accept_peer,
    refusals::RefusalBudget,
    shared::{Inbox, Shared},
};

/// A handshake is aborted once this many later ones are pending. Refusing the newest
/// instead would let idle unauthenticated sockets exclude every peer.
const MAX_PENDING_HANDSHAKES: u64 = 4096;
/// Handshakes also take at most this fraction of the file descriptors.
const HANDSHAKE_DESCRIPTOR_DIVISOR: u64 = 4;
/// Prevents a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs until it is aborted, which also aborts the pending handshakes.
pub(crate) async fn accept_connections(shared: Arc<Shared>) {
    let max_handshake_count =
        MAX_PENDING_HANDSHAKES.min(get_descriptor_limit() / HANDSHAKE_DESCRIPTOR_DIVISOR) as usize;
    let mut handshakes = JoinSet::new();
    // By the order of acceptance. A refused handshake leaves at once, so it displaces no other.
    let mut abort_handles = BTreeMap::new();
    let mut accepted_count = 0_u64;
    let mut refusals = RefusalBudget::default();
    loop {
        let accept = poll_fn(|context| match &*shared.listener.lock() {
            Some(listener) => listener.poll_accept(context),
            None => Poll::Pending,
        });
        tokio::select! {
            // An aborted handshake holds its descriptor until its task has ended.
            result = accept, if handshakes.len() <= max_handshake_count => match result {
                Ok((socket, address)) => {
                    if !refusals.is_admitted(address.ip(), shared.start_time.elapsed()) {
                        continue;
                    }
                    if let Err(error) = check_inbound_descriptor(&socket) {
                        warn!(%error, "refusing a peer connection");
                        continue;
                    }
                    let shared = Arc::clone(&shared);
                    accepted_count += 1;
                    let task = async move {
                        (accepted_count, address, accept_peer(&shared, socket, address.ip()).await)
                    };
                    abort_handles.insert(accepted_count, handshakes.spawn(task));
                }
                Err(error) => {
                    warn!(%error, "accepting a connection failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(result) = handshakes.join_next() => if let Ok((index, address, result)) = result {
                abort_handles.remove(&index);
                record_handshake(&shared, &mut refusals, address, result);
            }
        }
        if abort_handles.len() > max_handshake_count
            && let Some((_, oldest)) = abort_handles.pop_first()
        {
            oldest.abort();
        }
    }
}

fn record_handshake(
    shared: &Shared,
    refusals: &mut RefusalBudget,
    address: SocketAddr,
    result: Result<PeerId, ConnectionError>,
) {
    match result {
        Ok(peer) if peer < PeerId::FIRST_SEED => refusals.record_validator(address.ip(), peer),
        Ok(_) => {}
        Err(error) => {
            debug!(%address, %error, "inbound handshake failed");
            if matches!(error, ConnectionError::RefusedKey(_) | ConnectionError::Noise(_)) {
                let is_banned = |peer| shared.read_link(peer, Inbox::is_banned).unwrap_or(false);
                refusals.record_refusal(address.ip(), shared.start_time.elapsed(), is_banned);
            }
        }
    }
}
