//! The input queue of a thread: bounded, prioritized, and fair between peers.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dervanta_consensus::{Input, is_guest};
use dervanta_lanes::LaneEvent;
use dervanta_network::Priority;
use dervanta_node_core::ConsensusInput;
use dervanta_types::ValidatorId;
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

/// Upper bound on a wait, in case a state machine names no deadline.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(1);

const MIB: usize = 1024 * 1024;
/// Charged for each message on top of its length.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// A validator with nothing queued may add a frame of this size to a full queue. It covers a vote, a
/// share or a certificate.
const GUARANTEED_FRAME_BYTES: usize = 2 * 1024;

/// Covers the artifacts of one height.
const RECENT_ARTIFACT_COUNT: usize = 16;

/// Something for the thread to do.
pub(crate) enum Event<I = ConsensusInput> {
    Input(I),
    /// Queued undecoded, so that the bounds count the memory that is really held.
    Frame {
        peer: ValidatorId,
        priority: Priority,
        bytes: Bytes,
    },
    /// Another thread failed, and the node must stop.
    Failure(anyhow::Error),
}

/// The frames of one priority. Peers take turns, so a flood delays only its sender's messages.
struct FairQueue {
    priority: Priority,
    max_peer_bytes: usize,
    max_total_bytes: usize,
    total_bytes: usize,
    peers: HashMap<ValidatorId, (usize, VecDeque<Bytes>)>,
    turns: VecDeque<ValidatorId>,
}

impl FairQueue {
    fn new(priority: Priority, max_peer_bytes: usize, max_total_bytes: usize) -> Self {
        let (peers, turns) = Default::default();
        Self { priority, max_peer_bytes, max_total_bytes, total_bytes: 0, peers, turns }
    }

    fn push_frame(&mut self, peer: ValidatorId, bytes: Bytes) {
        let size_bytes = bytes.len() + MESSAGE_OVERHEAD_BYTES;
        let peer_bytes = self.peers.get(&peer).map_or(0, |queue| queue.0);
        // Peers that already have frames queued cannot take the last half of the capacity.
        let max_total_bytes = self.max_total_bytes / if peer_bytes > 0 { 2 } else { 1 };
        let is_guaranteed =
            peer_bytes == 0 && size_bytes <= GUARANTEED_FRAME_BYTES && !is_guest(peer);
        if peer_bytes + size_bytes > self.max_peer_bytes
            || (self.total_bytes + size_bytes > max_total_bytes && !is_guaranteed)
        {
            return;
        }
        if peer_bytes == 0 {
            self.turns.push_back(peer);
        }
        let queue = self.peers.entry(peer).or_default();
        queue.0 += size_bytes;
        queue.1.push_back(bytes);
        self.total_bytes += size_bytes;
    }

    fn pop_frame<I>(&mut self) -> Option<Event<I>> {
        let peer = self.turns.pop_front()?;
        let Entry::Occupied(mut entry) = self.peers.entry(peer) else { return None };
        let (peer_bytes, frames) = entry.get_mut();
        let bytes = frames.pop_front()?;
        *peer_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        self.total_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if frames.is_empty() {
            entry.remove();
        } else {
            self.turns.push_back(peer);
        }
        Some(Event::Frame { peer, priority: self.priority, bytes })
    }
}

struct Queues<I> {
    /// Bounded by the requests that cause them, and by admission control.
    local_events: Vec<Event<I>>,
    /// Indexed by priority.
    frames: [FairQueue; 3],
    /// Guests have their own capacity and few turns, so they cannot displace a validator's frames.
    guest_frames: [FairQueue; 3],
    /// Hashes of the newest frames of [`Mailbox::post_artifact`].
    recent_artifacts: VecDeque<u64>,
    /// Whether a verified lane batch wakes the thread.
    is_awaiting_batches: bool,
    /// Whether an event of [`Mailbox::post_lane_event`] needs a wake-up.
    has_urgent_lane_event: bool,
}

impl<I> Queues<I> {
    /// Takes few enough frames that the rules are polled every few milliseconds, and some of each
    /// priority, so that no priority starves another.
    fn take_events(&mut self) -> Vec<Event<I>> {
        let mut events = std::mem::take(&mut self.local_events);
        let queues = self.frames.iter_mut().zip([128, 8, 1]);
        for (queue, count) in queues.chain(self.guest_frames.iter_mut().zip([8, 1, 1])) {
            events.extend(std::iter::from_fn(|| queue.pop_frame()).take(count));
        }
        events
    }
}

pub(crate) struct Mailbox<I = ConsensusInput> {
    queues: Mutex<Queues<I>>,
    /// Wakes a receiver that is a thread.
    is_not_empty: Condvar,
    /// Wakes one that is a task.
    notification: Notify,
}

impl<I> Mailbox<I> {
    pub fn new() -> Self {
        let queues = Queues {
            local_events: Vec::new(),
            recent_artifacts: VecDeque::new(),
            is_awaiting_batches: false,
            has_urgent_lane_event: false,
            frames: [
                FairQueue::new(Priority::Control, MIB / 4, 16 * MIB),
                FairQueue::new(Priority::Normal, 4 * MIB, 32 * MIB),
                FairQueue::new(Priority::Bulk, 16 * MIB, 64 * MIB),
            ],
            guest_frames: [
                FairQueue::new(Priority::Control, MIB / 16, 4 * MIB),
                FairQueue::new(Priority::Normal, MIB, 16 * MIB),
                FairQueue::new(Priority::Bulk, 0, 0),
            ],
        };
        Self {
            queues: Mutex::new(queues),
            is_not_empty: Condvar::new(),
            notification: Notify::new(),
        }
    }

    pub fn post_input(&self, input: I) {
        self.post_event(Event::Input(input));
    }

    pub fn post_event(&self, event: Event<I>) {
        self.queues.lock().local_events.push(event);
        self.is_not_empty.notify_one();
        self.notification.notify_waiters();
    }

    /// Returns the next events, or none if `deadline` passes first.
    pub fn wait_for_events(&self, deadline: Instant) -> Vec<Event<I>> {
        let mut queues = self.queues.lock();
        loop {
            let events = queues.take_events();
            if !events.is_empty() {
                return events;
            }
            if self.is_not_empty.wait_until(&mut queues, deadline).timed_out() {
                return queues.take_events();
            }
        }
    }

    /// Performs [`Self::wait_for_events`] in a task. The sockets are polled before each return, so
    /// a backlog of events delays no other message.
    pub async fn receive_events(&self, deadline: Instant) -> Vec<Event<I>> {
        let notification = self.notification.notified();
        let events = self.queues.lock().take_events();
        if !events.is_empty() {
            tokio::task::yield_now().await;
            return events;
        }
        _ = tokio::time::timeout_at(deadline.into(), notification).await;
        self.queues.lock().take_events()
    }

    /// Queues a frame from `peer`, unless a limit is reached.
    pub fn post_frame(&self, peer: ValidatorId, priority: Priority, bytes: Bytes) {
        let mut queues = self.queues.lock();
        let frames = if is_guest(peer) { &mut queues.guest_frames } else { &mut queues.frames };
        frames[priority as usize].push_frame(peer, bytes);
        drop(queues);
        self.is_not_empty.notify_one();
        self.notification.notify_waiters();
    }
}

/// A wake-up costs more than most inputs of the replica. These functions leave an input that needs no
/// reaction for the next one, which is at most a status interval away.
impl Mailbox {
    /// Queues a frame that holds an artifact. Up to eight peers relay the same one.
    pub fn post_artifact(&self, peer: ValidatorId, bytes: Bytes) {
        let mut queues = self.queues.lock();
        let queue = &mut queues.frames[Priority::Control as usize];
        let hash = queue.peers.hasher().hash_one(&bytes);
        queue.push_frame(peer, bytes);
        if !queues.recent_artifacts.contains(&hash) {
            queues.recent_artifacts.push_front(hash);
            queues.recent_artifacts.truncate(RECENT_ARTIFACT_COUNT);
            drop(queues);
            self.is_not_empty.notify_one();
        }
    }

    /// Queues an event of the data path, which calls [`Self::flush_lane_events`] after each poll.
    pub fn post_lane_event(&self, event: LaneEvent) {
        let mut queues = self.queues.lock();
        queues.has_urgent_lane_event |= queues.is_awaiting_batches
            || !matches!(event, LaneEvent::BatchVerified(..) | LaneEvent::VerificationDeferred(_));
        queues.local_events.push(Event::Input(ConsensusInput::Replica(Input::Lane(event))));
    }

    /// Wakes the thread once for all batches of a verification.
    pub fn flush_lane_events(&self) {
        if std::mem::take(&mut self.queues.lock().has_urgent_lane_event) {
            self.is_not_empty.notify_one();
        }
    }

    pub fn set_awaiting_batches(&self, is_awaiting_batches: bool) {
        self.queues.lock().is_awaiting_batches = is_awaiting_batches;
    }
}

/// The input queue of the data path.
pub(crate) type LaneMailbox = Mailbox<dervanta_lanes::Input>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delivers_a_repeated_artifact_with_the_next_wake_up() {
        use dervanta_consensus::{Artifact, Message, Route};

        use crate::PeerMessage;

        let artifact = Artifact::Beacon(Default::default(), dervanta_crypto::BlsSignature([0; 48]));
        let bytes = PeerMessage::Consensus(Message::Artifact(Route::Leaf, artifact)).encode();
        assert!(PeerMessage::is_artifact_frame(&bytes));
        let mailbox = Mailbox::new();
        mailbox.post_artifact(ValidatorId(1), bytes.clone());
        assert_eq!(mailbox.wait_for_events(Instant::now()).len(), 1);
        std::thread::scope(|scope| {
            // The other thread gets the lock only once this one waits.
            let mut queues = mailbox.queues.lock();
            scope.spawn(|| mailbox.post_artifact(ValidatorId(2), bytes));
            assert!(mailbox.is_not_empty.wait_for(&mut queues, MAX_WAIT / 10).timed_out());
        });
        assert_eq!(mailbox.wait_for_events(Instant::now()).len(), 1);
    }

    /// One peer fills its own quota only, and another peer's frame is served second.
    #[test]
    fn bounds_a_flood_and_serves_other_peers_first() {
        let mut queue = FairQueue::new(Priority::Control, 10 * MESSAGE_OVERHEAD_BYTES, MIB);
        (0..1000).for_each(|_| queue.push_frame(ValidatorId(1), Bytes::new()));
        queue.push_frame(ValidatorId(2), Bytes::new());

        let senders: Vec<_> = std::iter::from_fn(|| match queue.pop_frame::<()>()? {
            Event::Frame { peer, .. } => Some(peer.0),
            _ => None,
        })
        .collect();
        assert_eq!(senders, [1, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
        assert_eq!((queue.total_bytes, queue.peers.len()), (0, 0));
    }

    #[test]
    fn queues_one_small_frame_after_other_peers_fill_the_queue() {
        let mut queue = FairQueue::new(Priority::Control, MIB, MIB);
        let large_frame = Bytes::from(vec![0; MIB / 16 - MESSAGE_OVERHEAD_BYTES]);
        (0..100).for_each(|peer| queue.push_frame(ValidatorId(peer), large_frame.clone()));
        assert_eq!(queue.total_bytes, MIB);

        (0..2).for_each(|_| queue.push_frame(ValidatorId(100), Bytes::from(vec![0; 100])));
        assert_eq!(queue.peers[&ValidatorId(100)].1.len(), 1);
    }
}
