//! A final block in the form that both indexes consume.

use dervanta_types::marketplace::TransactionEntry;
use dervanta_types::{Draw, DrawId, DrawRecord, Height, Receipt, Transaction, TransactionBody};

use crate::{BlockAbsence, ChainSource};

/// What one block executed.
pub(crate) struct BlockActivity {
    pub height: Height,
    /// The transactions that have a receipt, in order.
    pub transactions: Vec<TransactionEntry>,
    pub settled_draws: Vec<DrawId>,
    /// Ascending by ID.
    pub finished_draws: Vec<DrawRecord>,
}

impl BlockActivity {
    pub fn load(chain: &dyn ChainSource, height: Height) -> Result<Self, BlockAbsence> {
        let (transactions, results) = chain.load_block(height)?;
        let chain_id = chain.get_chain_id();
        let mut receipts = results.receipts.iter().peekable();
        // The receipts are in block order, and omit only the no-ops.
        let transactions = transactions.into_iter().filter_map(|Transaction { body, .. }| {
            let id = body.compute_id(&chain_id);
            let &Receipt { outcome, fee, .. } =
                receipts.next_if(|receipt| receipt.transaction_id == id)?;
            let TransactionBody { sender, expiry, salt, max_fee, operation, extensions } = body;
            Some(TransactionEntry {
                id,
                height,
                sender,
                expiry,
                salt,
                operation,
                outcome,
                max_fee,
                extensions,
                fee,
            })
        });
        let settled_draws = results.settled_draws.iter().map(|settled| settled.draw).collect();
        let finished_draws = results.finished_draws.clone();
        Ok(Self { height, transactions: transactions.collect(), settled_draws, finished_draws })
    }

    /// Returns the draw `id`, if it finished in this block or is still in the state.
    pub fn find_draw(&self, chain: &dyn ChainSource, id: DrawId) -> Option<Draw> {
        match self.finished_draws.binary_search_by_key(&id, |finished| finished.draw_id) {
            Ok(index) => Some(self.finished_draws[index].draw.clone()),
            Err(_) => chain.read_ledger().get_draw(id),
        }
    }
}
