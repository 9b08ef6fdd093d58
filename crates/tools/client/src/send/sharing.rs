//! Sends that share a chunk with concurrent ones.

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::mpsc::unbounded_channel;

use super::chunk::Chunk;
use super::entry::Entry;
use super::{SendEvent, SendOptions};
use crate::Client;
use crate::send_queue::{ChunkInbox, QueuedSend};

impl Client {
    /// Sends `entries`, which are less than a chunk, together with concurrent ones if the client is
    /// busy. It then reports only [`SendEvent::Resolved`].
    pub(super) async fn send_small_chunk(
        &self,
        entries: Vec<Entry<'_>>,
        options: SendOptions,
        on_event: &Mutex<impl FnMut(SendEvent)>,
    ) {
        let (queue, first_index) = (&self.send_queue, options.first_endpoint_index);
        let Some(delay) = queue.get_delay().filter(|&delay| delay < options.timeout / 2) else {
            let _token = queue.register_chunk();
            return Chunk::send_entries(self, entries, first_index, on_event).await;
        };
        let (event_sender, mut events) = unbounded_channel();
        let transactions =
            entries.iter().map(|entry| (entry.index, entry.transaction.clone())).collect();
        let send = QueuedSend { transactions, deadline: entries[0].deadline, event_sender };
        if let Some(inbox) = queue.add_send(send, delay) {
            // The chunk outlives this call if it is cancelled.
            let (client, token) = (self.clone(), queue.register_chunk());
            tokio::spawn(async move {
                client.run_shared_chunk(inbox, first_index).await;
                drop(token);
            });
        }
        for _ in &entries {
            let event = events.recv().await.expect("the task of a shared chunk has ended early");
            on_event.lock()(event);
        }
    }

    /// Ends once each transaction has an outcome, or no send waits.
    async fn run_shared_chunk(&self, inbox: ChunkInbox, first_endpoint_index: Option<usize>) {
        let sends = inbox.collect_sends().await;
        let (mut entries, mut recipients) = (Vec::new(), Vec::new());
        for send in &sends {
            for (index, transaction) in &send.transactions {
                entries.push(Entry::new(
                    entries.len(),
                    transaction,
                    &self.config.chain_id,
                    send.deadline,
                ));
                recipients.push((&send.event_sender, *index));
            }
        }
        let forward_event = Mutex::new(|event| {
            if let SendEvent::Resolved { index, outcome, last_refusal } = event {
                let (sender, index) = recipients[index];
                _ = sender.send(SendEvent::Resolved { index, outcome, last_refusal });
            }
        });
        tokio::select! {
            biased;
            _ = join_all(sends.iter().map(|send| send.event_sender.closed())) => {}
            () = Chunk::send_entries(self, entries, first_endpoint_index, &forward_event) => {}
        }
    }
}
