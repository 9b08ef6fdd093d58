//! The records that only a state of protocol version 1 adds to a builder.

use dervanta_types::{
    Draw, DrawId, Height, MAX_EXPIRY_DISTANCE, Purchase, TicketListFormat, TransactionId,
};

use super::{LedgerBuilder, append_record};
use crate::InvariantError;
use crate::draws::edit_draw;

impl LedgerBuilder {
    /// Appends a `draw` of version 1. Unless it is finished, it commits to its ticket list
    /// `purchases` with a tree from now on.
    pub fn add_draw(&mut self, draw: Draw, purchases: impl IntoIterator<Item = Purchase>) {
        let is_finished = draw.is_finished();
        if let Some(index) = append_record(&mut self.draws, draw, &mut self.error)
            && !is_finished
        {
            edit_draw(&mut self.draws, DrawId(index), |draw| {
                draw.tickets.append_purchases(purchases);
                draw.record.ticket_list_hash = draw.tickets.get_root().hash;
                draw.record.ticket_list_format = TicketListFormat::Tree;
            });
        }
    }

    /// Adds a transaction that a block of version 1 included to the replay set.
    pub fn add_included_id(&mut self, id: TransactionId, expiry: Height) {
        let height = self.ledger.height;
        if expiry > height && expiry.0 - height.0 <= MAX_EXPIRY_DISTANCE {
            self.ledger.replay_set.insert_id(id, expiry);
        } else {
            self.error.get_or_insert(InvariantError::InvalidReplayBucket { expiry, height });
        }
    }
}
