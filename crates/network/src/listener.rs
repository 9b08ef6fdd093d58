//! The task that accepts inbound connections.

use std::{collections::VecDeque, sync::Arc};

use quinn::{Endpoint, Incoming};
use tokio::task::JoinSet;
use tracing::debug;

use crate::{handshake::accept_peer, shared::Shared};

/// A handshake is aborted once this many later connections were accepted. Refusing the newest
/// instead would let idle unauthenticated connections exclude every peer.
const MAX_PENDING_HANDSHAKES: usize = 4096;
/// Above this many pending handshakes, an initiator must first prove its source address.
const MAX_UNVALIDATED_HANDSHAKES: usize = 512;

/// Runs until it is aborted, which also aborts the pending handshakes.
pub(crate) async fn accept_connections(shared: Arc<Shared>, listener: Endpoint) {
    let mut handshakes = JoinSet::new();
    let mut abort_handles = VecDeque::new();
    loop {
        tokio::select! {
            incoming = listener.accept() => match incoming {
                Some(incoming)
                    if handshakes.len() >= MAX_UNVALIDATED_HANDSHAKES && incoming.may_retry() =>
                {
                    let _ = incoming.retry();
                }
                Some(incoming) => {
                    let handshake = run_handshake(Arc::clone(&shared), incoming);
                    abort_handles.push_back(handshakes.spawn(handshake));
                }
                None => return,
            },
            Some(_) = handshakes.join_next() => {}
        }
        while abort_handles.pop_front_if(|handle| handle.is_finished()).is_some() {}
        if abort_handles.len() > MAX_PENDING_HANDSHAKES
            && let Some(oldest) = abort_handles.pop_front()
        {
            oldest.abort();
        }
    }
}

async fn run_handshake(shared: Arc<Shared>, incoming: Incoming) {
    let address = incoming.remote_address();
    if let Err(error) = accept_peer(&shared, incoming).await {
        debug!(%address, %error, "inbound handshake failed");
    }
}
