//! The state of the model, and the order of the steps in a block.

use std::collections::{BTreeMap, HashMap};

use dervanta_crypto::Hash;
use dervanta_types::*;

use super::table::Table;
use super::winners::compute_winners;

/// What execution needs from a block besides its transactions.
#[derive(Debug, Clone, Copy)]
pub struct BlockInput {
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Randomness of the block's height.
    pub randomness: Hash,
    /// Owner of the proposer.
    pub fee_recipient: AccountId,
}

/// The result of replaying one block.
pub struct ReplayedBlock<'a> {
    /// Each transaction that was not a no-op, with its receipt, in execution order.
    pub executions: Vec<(&'a TransactionBody, Receipt)>,
}

/// A plain model of the ledger that retains every receipt.
pub struct Model {
    /// The account table.
    pub accounts: Table<Account>,
    /// The item table.
    pub items: Table<Item>,
    /// The draw table.
    pub draws: Table<Draw>,
    /// The coins that are bonded or forfeited.
    pub bonds: BondTotals,
    /// The ticket list of each draw that is open or closed.
    pub(super) ticket_lists: BTreeMap<DrawId, Vec<Purchase>>,
    /// The settlement cost of the sold-out draws that the last block closed.
    pub(super) sold_out_cost: u64,
    receipts: HashMap<TransactionId, (Height, Outcome)>,
    /// The timestamp of each height from 0.
    timestamps_ms: Vec<u64>,
    chain_id: ChainId,
    transaction_fee: Amount,
}

impl Model {
    /// Returns the state at height 0 of the chain of `header`, with the given allocation.
    pub fn new(header: &GenesisHeader, accounts: Vec<Account>, items: Vec<Item>) -> Self {
        Self {
            accounts: Table::new(accounts),
            items: Table::new(items),
            draws: Table::new(Vec::new()),
            bonds: header.state.get_summary().expect("genesis has version 2").ledger.bonds,
            ticket_lists: BTreeMap::new(),
            sold_out_cost: 0,
            receipts: HashMap::new(),
            timestamps_ms: vec![header.timestamp_ms],
            chain_id: header.compute_chain_id(),
            transaction_fee: header.parameters.transaction_fee,
        }
    }

    /// Returns the height of the last replayed block.
    pub fn get_height(&self) -> Height {
        Height(self.timestamps_ms.len() as u64 - 1)
    }

    /// Returns the timestamp of `height`, if it is replayed.
    pub fn get_timestamp_ms(&self, height: Height) -> Option<u64> {
        self.timestamps_ms.get(height.to_index()).copied()
    }

    /// Returns the height and outcome of the transaction `id`, if it was included.
    pub fn get_receipt(&self, id: &TransactionId) -> Option<(Height, Outcome)> {
        self.receipts.get(id).copied()
    }

    /// Returns the sum of all balances, escrowed prizes, unsettled ticket revenue and bonds.
    pub fn compute_total_coins(&self) -> u128 {
        let mut total: u128 =
            self.accounts.get_records().iter().map(|account| u128::from(account.balance.0)).sum();
        for id in self.ticket_lists.keys() {
            let draw = &self.draws.get_records()[id.to_index()];
            total += u128::from(draw.ticket_count) * u128::from(draw.terms.ticket_price.0);
            total += sum_coin_prizes(&draw.terms.prizes);
        }
        total + u128::from(self.bonds.bonded.0) + u128::from(self.bonds.forfeited.0)
    }

    /// Records the `penalties` of the last replayed block.
    pub fn forfeit_bonds(&mut self, penalties: Amount) {
        self.bonds.bonded.0 -= penalties.0;
        self.bonds.forfeited.0 += penalties.0;
    }

    /// Executes the next block. `registry` decides who may bond, exit and withdraw.
    pub fn apply_block<'a>(
        &mut self,
        input: &BlockInput,
        transactions: impl IntoIterator<Item = &'a TransactionBody>,
        registry: &mut dyn ValidatorRegistry,
    ) -> ReplayedBlock<'a> {
        self.timestamps_ms.push(input.timestamp_ms);
        self.accounts.begin_block();
        self.items.begin_block();
        self.draws.begin_block();
        let height = self.get_height();

        self.settle_closed_draws(&input.randomness);
        self.close_waiting_sold_out_draws();
        let mut executions = Vec::new();
        let mut total_fee = 0;
        for body in transactions {
            let transaction_id = body.compute_id(&self.chain_id);
            let Some(sender) = self.accounts.get_record(body.sender.to_index()) else { continue };
            let is_in_window = (height.0..=height.0 + MAX_EXPIRY_DISTANCE).contains(&body.expiry.0);
            if !is_in_window
                || self.receipts.contains_key(&transaction_id)
                || body.operation.check_form().is_err()
            {
                continue;
            }
            let fee = self.transaction_fee.0.min(sender.balance.0);
            self.accounts.edit_record(body.sender.to_index()).balance.0 -= fee;
            total_fee += fee;
            let result = if fee < self.transaction_fee.0 {
                Err(Failure::InsufficientFee)
            } else {
                self.apply_operation(body.sender, &body.operation, input.timestamp_ms, registry)
            };
            let outcome = result.map_or_else(Outcome::Failed, Outcome::Applied);
            self.receipts.insert(transaction_id, (height, outcome));
            executions.push((body, Receipt { transaction_id, outcome }));
        }
        self.close_due_draws(input.timestamp_ms);
        self.credit_account(input.fee_recipient, total_fee);
        ReplayedBlock { executions }
    }

    fn settle_closed_draws(&mut self, randomness: &Hash) {
        for id in self.ticket_lists.keys().copied().collect::<Vec<_>>() {
            let draw = &self.draws.get_records()[id.to_index()];
            let DrawStatus::Closed { closing_height } = draw.status else { continue };
            let Draw { creator, terms, ticket_count, .. } = draw.clone();
            let purchases = self.ticket_lists.remove(&id).expect("id is a key of ticket_lists");
            let winners = compute_winners(randomness, id, &purchases, terms.prizes.len());
            for (index, prize) in terms.prizes.iter().enumerate() {
                self.pay_prize(prize, winners.get(index).map_or(creator, |winner| winner.account));
            }
            self.credit_account(creator, u64::from(ticket_count) * terms.ticket_price.0);
            self.draws.edit_record(id.to_index()).status =
                DrawStatus::Settled { closing_height, winners };
        }
    }

    pub(super) fn pay_prize(&mut self, prize: &Prize, recipient: AccountId) {
        match *prize {
            Prize::Coins(amount) => self.credit_account(recipient, amount.0),
            Prize::Item(item) => self.move_item(item, Owner::Account(recipient)),
        }
    }

    /// Changes the owner of `item` and cancels its listing.
    pub(super) fn move_item(&mut self, item: ItemId, owner: Owner) {
        let item = self.items.edit_record(item.to_index());
        item.owner = owner;
        item.price = None;
    }

    /// Cannot overflow, because genesis limits the total supply to `u64::MAX`.
    pub(super) fn credit_account(&mut self, account: AccountId, amount: u64) {
        self.accounts.edit_record(account.to_index()).balance.0 += amount;
    }

    pub(super) fn debit_account(
        &mut self,
        account: AccountId,
        amount: u128,
    ) -> Result<(), Failure> {
        let balance = &mut self.accounts.edit_record(account.to_index()).balance.0;
        if amount > u128::from(*balance) {
            return Err(Failure::InsufficientBalance);
        }
        *balance -= amount as u64;
        Ok(())
    }
}

pub(super) fn sum_coin_prizes(prizes: &[Prize]) -> u128 {
    let get_coins = |prize: &Prize| match prize {
        Prize::Coins(amount) => u128::from(amount.0),
        Prize::Item(_) => 0,
    };
    prizes.iter().map(get_coins).sum()
}
