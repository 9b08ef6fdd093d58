//! The counters with which an account orders its transactions.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ChannelId;

/// The channels of one account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountChannels {
    /// Those that have applied a transaction, ascending. Any other has the next number 0.
    pub channels: Vec<Channel>,
}

/// A channel that has applied a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Channel {
    /// Index of the channel.
    pub channel: ChannelId,
    /// The number that its next transaction must state. Each lower one has applied once.
    pub next_number: u64,
}

impl AccountChannels {
    /// Returns the number that the next transaction of `channel` must state.
    pub fn get_next_number(&self, channel: ChannelId) -> u64 {
        self.find_position(channel).map_or(0, |position| self.channels[position].next_number)
    }

    /// Records that a transaction of `channel` has applied.
    pub fn increment_number(&mut self, channel: ChannelId) {
        match self.find_position(channel) {
            Ok(position) => self.channels[position].next_number += 1,
            Err(position) => self.channels.insert(position, Channel { channel, next_number: 1 }),
        }
    }

    fn find_position(&self, channel: ChannelId) -> Result<usize, usize> {
        self.channels.binary_search_by_key(&channel, |entry| entry.channel)
    }
}
