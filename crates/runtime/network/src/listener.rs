//! The task that accepts inbound connections.

use std::{
    collections::VecDeque, future::poll_fn, net::SocketAddr, sync::Arc, task::Poll, time::Duration,
};

use tokio::{net::TcpStream, task::JoinSet};
use tracing::{debug, warn};

use crate::{
    descriptors::{check_inbound_descriptor, get_descriptor_limit},
    handshake::accept_peer,
    shared::Shared,
};

/// A handshake is aborted once this many later connections were accepted. Refusing the newest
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
    let mut abort_handles = VecDeque::new();
    loop {
        let accept = poll_fn(|context| match &*shared.listener.lock() {
            Some(listener) => listener.poll_accept(context),
            None => Poll::Pending,
        });
        tokio::select! {
            // An aborted handshake holds its descriptor until its task has ended.
            result = accept, if handshakes.len() <= max_handshake_count => match result {
                Ok((socket, address)) => {
                    if let Err(error) = check_inbound_descriptor(&socket) {
                        warn!(%error, "refusing a peer connection");
                        continue;
                    }
                    let handshake = run_handshake(Arc::clone(&shared), socket, address);
                    abort_handles.push_back(handshakes.spawn(handshake));
                }
                Err(error) => {
                    warn!(%error, "accepting a connection failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = handshakes.join_next() => {}
        }
        while abort_handles.pop_front_if(|handle| handle.is_finished()).is_some() {}
        if abort_handles.len() > max_handshake_count
            && let Some(oldest) = abort_handles.pop_front()
        {
            oldest.abort();
        }
    }
}

async fn run_handshake(shared: Arc<Shared>, socket: TcpStream, address: SocketAddr) {
    if let Err(error) = accept_peer(&shared, socket, address.ip()).await {
        debug!(%address, %error, "inbound handshake failed");
    }
}
