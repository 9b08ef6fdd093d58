//! Messages that arrive just before the height, beacon or view that they belong to.

use std::collections::BTreeMap;

use dervanta_types::ValidatorId;
use dervanta_types::encoding::get_encoded_size;

use crate::Message;

const MAX_PEER_BYTES: usize = 48 * 1024;
const MAX_TOTAL_BYTES: usize = 8 * 1024 * 1024;
/// Each registered peer has this much even when others have filled the buffer. It holds the shares
/// and votes of one height, whose loss would cost a retry interval.
const GUARANTEED_PEER_BYTES: usize = 2 * 1024;

/// A bounded buffer. What it drops is retransmitted, so it only saves time.
#[derive(Default)]
pub(crate) struct DeferredMessages {
    messages: Vec<(ValidatorId, Message)>,
    peer_bytes: BTreeMap<ValidatorId, usize>,
    total_bytes: usize,
}

impl DeferredMessages {
    pub fn defer_message(&mut self, peer: ValidatorId, message: Message) {
        let size_bytes = size_of::<Message>() + get_encoded_size(&message);
        let peer_bytes = self.peer_bytes.entry(peer).or_default();
        let is_full = self.total_bytes + size_bytes > MAX_TOTAL_BYTES;
        let max_peer_bytes = if is_full { GUARANTEED_PEER_BYTES } else { MAX_PEER_BYTES };
        if *peer_bytes + size_bytes <= max_peer_bytes {
            *peer_bytes += size_bytes;
            self.total_bytes += size_bytes;
            self.messages.push((peer, message));
        }
    }

    /// Removes and returns all messages, in order of arrival.
    pub fn take_messages(&mut self) -> Vec<(ValidatorId, Message)> {
        std::mem::take(self).messages
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::BlsSignature;
    use dervanta_types::Height;

    use super::*;
    use crate::Subject;

    #[test]
    fn keeps_a_share_after_other_peers_fill_the_buffer() {
        let share = Message::Share(Subject::Beacon(Height(2)), BlsSignature([0; 48]));
        let (mut deferred, flood_peer_count) = (DeferredMessages::default(), 3000);
        for peer in (0..flood_peer_count).map(ValidatorId) {
            (0..400).for_each(|_| deferred.defer_message(peer, share.clone()));
        }
        let max_bytes = MAX_TOTAL_BYTES + flood_peer_count as usize * GUARANTEED_PEER_BYTES;
        assert!((MAX_TOTAL_BYTES..=max_bytes).contains(&deferred.total_bytes));

        let correct_peer = ValidatorId(flood_peer_count);
        deferred.defer_message(correct_peer, share.clone());
        assert_eq!(deferred.take_messages().pop(), Some((correct_peer, share)));
    }
}
