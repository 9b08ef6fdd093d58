//! Messages that arrive just before the height, beacon or view that they belong to.

use std::collections::BTreeMap;

use dervanta_types::ValidatorId;
use dervanta_types::encoding::get_encoded_size;

use crate::Message;

const MAX_PEER_BYTES: usize = 48 * 1024;
const MAX_TOTAL_BYTES: usize = 8 * 1024 * 1024;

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
        if *peer_bytes + size_bytes <= MAX_PEER_BYTES
            && self.total_bytes + size_bytes <= MAX_TOTAL_BYTES
        {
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
