//! Messages that a replica cannot use on arrival. It defers those that precede their height, beacon
//! or view, and counts the bytes of those that it discards.

use std::collections::BTreeMap;

use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Height, ValidatorId};

use crate::Message;

const MAX_PEER_BYTES: usize = 48 * 1024;
const MAX_TOTAL_BYTES: usize = 8 * 1024 * 1024;
/// Each registered peer has this much even when others have filled the buffer. It holds the shares
/// and votes of one height, whose loss would cost a retry interval.
const GUARANTEED_PEER_BYTES: usize = 2 * 1024;
/// Neighbours relay each artifact several times and repeat it in repairs, so only one of this many
/// bytes of their artifacts counts as discarded.
const RELAYED_ARTIFACT_DIVISOR: usize = 64;
/// The same for row sums, of which a slow but correct aggregator sends several kB after each height.
const ROW_AGGREGATE_DIVISOR: usize = 8;
/// The transport's framing, which exceeds the size of many requests.
const FRAME_OVERHEAD_BYTES: usize = 27;

/// A bounded buffer. What it drops is retransmitted, so it only saves time.
#[derive(Default)]
pub(crate) struct DeferredMessages {
    messages: Vec<(ValidatorId, Message)>,
    peer_bytes: BTreeMap<ValidatorId, usize>,
    total_bytes: usize,
    /// Each neighbour's messages of its two newest heights above the next. With them, a node that has
    /// caught up joins the height in progress without a repair.
    distant_messages: BTreeMap<(Height, ValidatorId), (Vec<Message>, usize)>,
    newest_heights: BTreeMap<ValidatorId, Height>,
    discarded_bytes: BTreeMap<ValidatorId, usize>,
}

impl DeferredMessages {
    /// Keeps `message`, or returns it if `peer` has used its part of the buffer.
    pub fn defer_message(&mut self, peer: ValidatorId, message: Message) -> Option<Message> {
        let size_bytes = get_size_bytes(&message);
        let peer_bytes = self.peer_bytes.entry(peer).or_default();
        let is_full = self.total_bytes + size_bytes > MAX_TOTAL_BYTES;
        let max_peer_bytes = if is_full { GUARANTEED_PEER_BYTES } else { MAX_PEER_BYTES };
        if *peer_bytes + size_bytes > max_peer_bytes {
            return Some(message);
        }
        *peer_bytes += size_bytes;
        self.total_bytes += size_bytes;
        self.messages.push((peer, message));
        None
    }

    /// Counts a `message` of `peer` that has had no effect. `is_relay` tells whether `peer` may have
    /// the duty to pass artifacts to this node.
    pub fn record_discard(&mut self, peer: ValidatorId, message: &Message, is_relay: bool) {
        let divisor = match message {
            Message::Artifact(..) if is_relay => RELAYED_ARTIFACT_DIVISOR,
            Message::RowAggregate { .. } => ROW_AGGREGATE_DIVISOR,
            _ => 1,
        };
        let size_bytes = FRAME_OVERHEAD_BYTES + get_encoded_size(message);
        self.add_discarded_bytes(peer, size_bytes.div_ceil(divisor));
    }

    pub fn add_discarded_bytes(&mut self, peer: ValidatorId, size_bytes: usize) {
        let total_bytes = self.discarded_bytes.entry(peer).or_default();
        *total_bytes = total_bytes.saturating_add(size_bytes);
    }

    pub fn take_discarded_bytes(&mut self) -> BTreeMap<ValidatorId, usize> {
        std::mem::take(&mut self.discarded_bytes)
    }

    /// Keeps a `message` of `neighbour` for a `height` that is above the next.
    pub fn defer_distant_message(
        &mut self,
        neighbour: ValidatorId,
        height: Height,
        message: Message,
    ) {
        let newest_height = self.newest_heights.entry(neighbour).or_insert(height);
        let held_heights = [newest_height.0.saturating_sub(1), newest_height.0];
        *newest_height = height.max(*newest_height);
        let is_old = |height: &u64| newest_height.0 - height > 1;
        for old_height in held_heights.into_iter().filter(is_old) {
            self.distant_messages.remove(&(Height(old_height), neighbour));
        }
        if !is_old(&height.0) {
            let (messages, total_bytes) =
                self.distant_messages.entry((height, neighbour)).or_default();
            *total_bytes += get_size_bytes(&message);
            if *total_bytes <= MAX_PEER_BYTES / 2 {
                return messages.push(message);
            }
        }
        self.record_discard(neighbour, &message, true);
    }

    /// Makes the distant messages of `height` and of the next available to [`Self::take_messages`].
    pub fn start_height(&mut self, height: Height, is_neighbour: impl Fn(ValidatorId) -> bool) {
        let next_height = height.get_next();
        self.newest_heights.retain(|&peer, newest| *newest > next_height && is_neighbour(peer));
        let released = (self.distant_messages).extract_if(.., |&(held_height, peer), _| {
            held_height <= next_height || !is_neighbour(peer)
        });
        for ((_, peer), (messages, _)) in released {
            self.messages.extend(messages.into_iter().map(|message| (peer, message)));
        }
    }

    /// Removes and returns all but the distant messages, in order of arrival.
    pub fn take_messages(&mut self) -> Vec<(ValidatorId, Message)> {
        (self.peer_bytes, self.total_bytes) = Default::default();
        std::mem::take(&mut self.messages)
    }
}

fn get_size_bytes(message: &Message) -> usize {
    size_of::<Message>() + get_encoded_size(message)
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::BlsSignature;

    use super::*;
    use crate::Subject;

    #[test]
    fn keeps_a_bounded_part_of_the_two_newest_distant_heights() {
        let create_share = |height| Message::Share(Subject::Beacon(height), BlsSignature([0; 48]));
        let (mut deferred, peer) = (DeferredMessages::default(), ValidatorId(0));
        for height in [5, 6, 9, 10, 7].map(Height) {
            deferred.defer_distant_message(peer, height, create_share(height));
        }
        assert_eq!(deferred.take_messages(), []);
        deferred.start_height(Height(8), |_| true);
        assert_eq!(deferred.take_messages(), [(peer, create_share(Height(9)))]);
        (0..1000).for_each(|_| {
            deferred.defer_distant_message(peer, Height(10), create_share(Height(10)))
        });
        deferred.start_height(Height(9), |_| true);
        assert!((2..500).contains(&deferred.take_messages().len()));
    }

    #[test]
    fn keeps_a_share_after_other_peers_fill_the_buffer() {
        let share = Message::Share(Subject::Beacon(Height(2)), BlsSignature([0; 48]));
        let (mut deferred, flood_peer_count) = (DeferredMessages::default(), 3000);
        for peer in (0..flood_peer_count).map(ValidatorId) {
            (0..400).for_each(|_| _ = deferred.defer_message(peer, share.clone()));
        }
        let max_bytes = MAX_TOTAL_BYTES + flood_peer_count as usize * GUARANTEED_PEER_BYTES;
        assert!((MAX_TOTAL_BYTES..=max_bytes).contains(&deferred.total_bytes));

        let correct_peer = ValidatorId(flood_peer_count);
        deferred.defer_message(correct_peer, share.clone());
        assert_eq!(deferred.take_messages().pop(), Some((correct_peer, share)));
    }
}
