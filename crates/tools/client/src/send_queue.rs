//! Groups concurrent small sends, so that their connections do not grow with their number.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::Transaction;
use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};

use crate::send_event::SendEvent;

/// Maximum number of transactions in one request. At 4 KiB each, their hex encoding takes 1 MiB.
pub(crate) const MAX_CHUNK_LENGTH: usize = 128;
/// Number of running chunks from which a small send waits for others.
const MAX_UNSHARED_CHUNK_COUNT: usize = 4;
/// Each further chunk adds this to that wait, so the number of chunks grows only with the square
/// root of their duration.
const DELAY_PER_CHUNK: Duration = Duration::from_millis(2);

/// A send that has joined a shared chunk.
pub(crate) struct QueuedSend {
    /// Each with its index in the caller's slice.
    pub transactions: Vec<(usize, Transaction)>,
    pub deadline: Instant,
    pub event_sender: UnboundedSender<SendEvent>,
}

#[derive(Default)]
pub(crate) struct SendQueue {
    /// Each running chunk of small sends holds a clone.
    chunk_token: Arc<()>,
    open_chunk: Mutex<Option<OpenChunk>>,
}

/// The chunk that sends can join.
struct OpenChunk {
    sender: UnboundedSender<QueuedSend>,
    transaction_count: usize,
    /// Only the sends in this runtime join, because the chunk stops with it.
    runtime_id: runtime::Id,
}

/// Receives the sends of a new shared chunk.
pub(crate) struct ChunkInbox {
    receiver: UnboundedReceiver<QueuedSend>,
    close_time: Instant,
}

impl SendQueue {
    /// Returns how long a send waits for others, or `None` if it gets a chunk of its own.
    pub fn get_delay(&self) -> Option<Duration> {
        let chunk_count = Arc::strong_count(&self.chunk_token) - 1;
        Some(DELAY_PER_CHUNK * (chunk_count.checked_sub(MAX_UNSHARED_CHUNK_COUNT)? as u32 + 1))
    }

    /// Counts a running chunk until the result is dropped.
    pub fn register_chunk(&self) -> Arc<()> {
        self.chunk_token.clone()
    }

    /// Adds `send` to the open chunk, or else returns a new chunk with it, which the caller must run.
    pub fn add_send(&self, mut send: QueuedSend, delay: Duration) -> Option<ChunkInbox> {
        let (mut open_chunk, send_length) = (self.open_chunk.lock(), send.transactions.len());
        let runtime_id = Handle::current().id();
        if let Some(chunk) = &mut *open_chunk
            && chunk.runtime_id == runtime_id
            && chunk.transaction_count + send_length <= MAX_CHUNK_LENGTH
        {
            chunk.transaction_count += send_length;
            send = chunk.sender.send(send).err()?.0;
        }
        // Dropping the sender of a full chunk starts it.
        let (sender, receiver) = unbounded_channel();
        _ = sender.send(send);
        *open_chunk = Some(OpenChunk { sender, transaction_count: send_length, runtime_id });
        Some(ChunkInbox { receiver, close_time: Instant::now() + delay })
    }
}

impl ChunkInbox {
    /// Waits until the chunk is full or its delay has ended, and returns the sends that still wait.
    pub async fn collect_sends(mut self) -> Vec<QueuedSend> {
        let mut sends = Vec::new();
        while let Ok(Some(send)) = timeout_at(self.close_time, self.receiver.recv()).await {
            sends.push(send);
        }
        self.receiver.close();
        while let Some(send) = self.receiver.recv().await {
            sends.push(send);
        }
        sends.retain(|send| !send.event_sender.is_closed());
        sends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_send_in_the_same_runtime_joins_a_chunk() {
        let runtimes = [(); 2].map(|()| runtime::Builder::new_current_thread().build().unwrap());
        let queue = SendQueue::default();
        let inboxes = [0, 0, 1].map(|index| {
            let _guard = runtimes[index].enter();
            let (deadline, event_sender) = (Instant::now(), unbounded_channel().0);
            let send = QueuedSend { transactions: Vec::new(), deadline, event_sender };
            queue.add_send(send, Duration::from_secs(1))
        });
        assert_eq!(inboxes.map(|inbox| inbox.is_some()), [true, false, true]);
    }
}
