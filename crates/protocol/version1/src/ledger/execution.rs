//! The steps of a block: settlement, transactions, closing, fees and retirement.

use crate::types::{
    AccountId, Amount, BlockResults, ChainId, Draw, DrawStatus, Failure, Height, HistoryEntry,
    Outcome, Owner, Prize, Receipt, SettledDraw, Transaction, TransactionBody, ValidatorRegistry,
    is_within_validity_window,
};
use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleTree;

use crate::ledger::Ledger;
use crate::ledger::accounts::AccountTable;
use crate::ledger::draws::compute_ticket_cost;
use crate::ledger::items::ItemTable;

/// Everything besides its transactions that determines a block's effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockContext {
    /// Chain that the transaction IDs cover.
    pub chain_id: ChainId,
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Timestamp of the previous block, or of genesis. It is at most `timestamp_ms`.
    pub parent_timestamp_ms: u64,
    /// Randomness of this height. It decides the draws that the previous block closed.
    pub randomness: Hash,
    /// Account that receives the fees.
    pub fee_recipient: AccountId,
    /// Fee for each transaction.
    pub transaction_fee: Amount,
}

/// A block's results, with the trees from which receipt and expiry proofs are built.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExecutedBlock {
    /// Receipts, retired IDs and settled draws.
    pub results: BlockResults,
    /// Tree over `results.receipts`.
    pub receipt_tree: MerkleTree,
    /// Tree over `results.retired_ids`.
    pub retired_tree: MerkleTree,
}

impl Ledger {
    /// Executes the next block. The caller has verified the signatures of `transactions`.
    ///
    /// `registry` decides the operations that concern validators. The caller then passes the
    /// block's penalties to [`Self::forfeit_bonds`].
    ///
    /// # Panics
    ///
    /// Panics if `context.height` is not the next height, or if `context.fee_recipient` does not
    /// exist when a fee is due to it. No transaction causes a panic.
    pub(crate) fn execute_block<'a>(
        &mut self,
        context: &BlockContext,
        transactions: impl Iterator<Item = &'a Transaction>,
        registry: &mut dyn ValidatorRegistry,
    ) -> ExecutedBlock {
        let height = context.height;
        assert_eq!(height, self.get_height().get_next(), "context.height is not the next height");

        let settled_draws = self.settle_draws(&context.randomness);
        self.draws.close_sold_out_draws(height);
        let mut receipts = Vec::new();
        let mut total_fees = 0_u64;
        for transaction in transactions {
            if let Some((receipt, fee)) =
                self.execute_transaction(context, &transaction.body, registry)
            {
                receipts.push(receipt);
                total_fees = total_fees.checked_add(fee.0).expect("the supply fits u64");
            }
        }
        self.draws.close_due_draws(context.timestamp_ms, height);
        if total_fees > 0 {
            self.accounts.credit_coins(context.fee_recipient, Amount(total_fees));
        }
        let retired_ids = self.replay_set.commit_block(height);

        let draw_changes = self.draws.take_status_changes();
        let results = BlockResults { height, receipts, retired_ids, settled_draws, draw_changes };
        let receipt_tree = results.build_receipt_tree();
        let retired_tree = results.build_retired_tree();
        self.history.append_entry(HistoryEntry {
            receipt_root: receipt_tree.get_root(),
            retired_root: retired_tree.get_root(),
        });
        self.accounts.commit_changes();
        self.items.commit_changes();
        self.draws.commit_changes();
        ExecutedBlock { results, receipt_tree, retired_tree }
    }

    fn settle_draws(&mut self, randomness: &Hash) -> Vec<SettledDraw> {
        let mut settled_draws = Vec::new();
        while let Some((settled_draw, draw)) = self.draws.settle_next_draw(randomness) {
            release_escrow(draw, &mut self.accounts, &mut self.items);
            settled_draws.push(settled_draw);
        }
        settled_draws
    }

    /// Returns the receipt and the fee paid, or `None` for a no-op.
    fn execute_transaction(
        &mut self,
        context: &BlockContext,
        body: &TransactionBody,
        registry: &mut dyn ValidatorRegistry,
    ) -> Option<(Receipt, Amount)> {
        let balance = self.accounts.get_balance(body.sender).ok()?;
        body.operation.check_form().ok()?;
        if !is_within_validity_window(body.expiry, context.height) {
            return None;
        }
        let transaction_id = body.compute_id(&context.chain_id);
        if !self.replay_set.insert_id(transaction_id, body.expiry) {
            return None;
        }

        let fee = context.transaction_fee.min(balance);
        self.accounts.debit_coins(body.sender, fee).expect("fee is at most the balance");
        let result = if fee < context.transaction_fee {
            Err(Failure::InsufficientFee)
        } else {
            self.apply_operation(context, body.sender, &body.operation, registry)
        };
        let outcome = result.map_or_else(Outcome::Failed, Outcome::Applied);
        Some((Receipt { transaction_id, outcome }, fee))
    }
}

/// Pays out a `draw` that has just been settled or cancelled. The creator receives the ticket
/// revenue and each prize without a winner.
pub(crate) fn release_escrow(draw: &Draw, accounts: &mut AccountTable, items: &mut ItemTable) {
    let winners = match &draw.status {
        DrawStatus::Settled { winners, .. } => winners.as_slice(),
        _ => &[],
    };
    for (prize_index, prize) in draw.terms.prizes.iter().enumerate() {
        let recipient = winners.get(prize_index).map_or(draw.creator, |winner| winner.account);
        match *prize {
            Prize::Coins(amount) => accounts.credit_coins(recipient, amount),
            Prize::Item(item) => items.set_owner(item, Owner::Account(recipient)),
        }
    }
    let revenue = u64::try_from(compute_ticket_cost(&draw.terms, draw.ticket_count));
    accounts.credit_coins(draw.creator, Amount(revenue.expect("the supply fits u64")));
}
