//! A final block in the form that both indexes consume.

use dervanta_types::marketplace::TransactionEntry;
use dervanta_types::{DrawId, Height, Transaction, TransactionBody};

use crate::{BlockAbsence, ChainSource};

/// What one block executed.
pub(crate) struct BlockActivity {
    pub height: Height,
    /// The transactions that have a receipt, in order.
    pub transactions: Vec<TransactionEntry>,
    pub settled_draws: Vec<DrawId>,
}

impl BlockActivity {
    pub fn load(chain: &dyn ChainSource, height: Height) -> Result<Self, BlockAbsence> {
        let (transactions, results) = chain.load_block(height)?;
        let chain_id = chain.get_chain_id();
        let mut receipts = results.receipts.iter().peekable();
        // The receipts are in block order, and omit only the no-ops.
        let transactions = transactions.into_iter().filter_map(|Transaction { body, .. }| {
            let id = body.compute_id(&chain_id);
            let outcome = receipts.next_if(|receipt| receipt.transaction_id == id)?.outcome;
            let TransactionBody { sender, expiry, salt, operation } = body;
            Some(TransactionEntry { id, height, sender, expiry, salt, operation, outcome })
        });
        let settled_draws = results.settled_draws.iter().map(|settled| settled.draw).collect();
        Ok(Self { height, transactions: transactions.collect(), settled_draws })
    }
}
