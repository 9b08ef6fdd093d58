//! Traffic classes and their message size limits.

/// Maximum size of a [`Priority::Control`] message.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 64 << 10;
/// Maximum size of a [`Priority::Normal`] message.
pub const MAX_NORMAL_MESSAGE_BYTES: usize = 512 << 10;
/// Maximum size of a [`Priority::Bulk`] message.
pub const MAX_BULK_MESSAGE_BYTES: usize = 8 << 20;
/// The capacity of the send queue of one registered peer.
pub(crate) const MAX_QUEUE_BYTES: PerPriority<usize> = [2 << 20, 8 << 20, 32 << 20];
/// Charged for each queued message, so that the byte limits also bound the message count.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// The traffic class of a message. A class is sent only while every earlier class is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Small messages on the critical path, such as shares, votes and certificates.
    Control = 0,
    /// Medium messages, such as transaction batches.
    Normal = 1,
    /// Large transfers, such as blocks and snapshots for synchronization.
    Bulk = 2,
}

/// One value for each priority, indexed by `priority as usize`.
pub(crate) type PerPriority<T> = [T; Priority::ALL.len()];

impl Priority {
    /// Every priority, highest first.
    pub const ALL: [Self; 3] = [Self::Control, Self::Normal, Self::Bulk];

    /// Returns an upper bound on the number of messages in the send queue of one peer.
    pub const fn get_max_queued_count(self) -> usize {
        MAX_QUEUE_BYTES[self as usize] / MESSAGE_OVERHEAD_BYTES
    }

    /// Returns the size of the largest message that is sent or accepted at this priority.
    pub const fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => MAX_CONTROL_MESSAGE_BYTES,
            Self::Normal => MAX_NORMAL_MESSAGE_BYTES,
            Self::Bulk => MAX_BULK_MESSAGE_BYTES,
        }
    }
}
