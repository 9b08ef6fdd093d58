//! The reference workload: 60% ticket purchases, 30% item operations and 10% transfers.

use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature};
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::{
    Account, AccountId, Amount, DrawId, DrawTerms, Height, Item, ItemId, Operation, Parameters,
    Prize, SALT_BIT_COUNT, Transaction, TransactionBody,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const ACCOUNT_COUNT: u32 = 2_000_000;
pub const ITEM_COUNT: u64 = 5_000_000;
pub const ROUND_INTERVAL_MS: u64 = 5_000;
const NEW_DRAWS_PER_BLOCK: u64 = 10;
/// Number of blocks for which a draw sells tickets.
const DRAW_DURATION: u64 = 12;

/// Returns parameters under which no block is congested, and draws close at their close time.
pub fn build_parameters() -> Parameters {
    Parameters { max_block_bytes: u32::MAX, network_delay_ms: 0, ..Parameters::default() }
}

pub fn build_genesis() -> Ledger {
    let mut builder = LedgerBuilder::new();
    let account = Account::new(Ed25519PublicKey([1; 32]), Amount(1 << 30));
    (0..ACCOUNT_COUNT).for_each(|_| builder.add_account(account));
    for index in 0..ITEM_COUNT {
        builder.add_item(Item::new(
            AccountId(index as u32 % ACCOUNT_COUNT),
            format!("Item {}", index % 1000),
        ));
    }
    builder.build(&build_parameters()).expect("the allocation is valid")
}

/// Picks accounts and items uniformly, which changes the most Merkle leaves.
pub struct Workload {
    rng: ChaCha8Rng,
    block_length: usize,
    block_count: u64,
    listings: Vec<(ItemId, Amount)>,
}

impl Workload {
    pub fn new(block_length: usize) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(1),
            block_length,
            block_count: 0,
            listings: Vec::new(),
        }
    }

    /// Returns the next block of `ledger`.
    pub fn generate_block(&mut self, ledger: &Ledger) -> Vec<Transaction> {
        let height = ledger.get_height().get_next();
        let mut block = self.generate_draws(height, NEW_DRAWS_PER_BLOCK, DRAW_DURATION);
        self.block_count += 1;
        let draw_count = ledger.get_summary().draw_count + NEW_DRAWS_PER_BLOCK;
        let open_count = NEW_DRAWS_PER_BLOCK * self.block_count.min(DRAW_DURATION);
        while block.len() < self.block_length {
            let draw = DrawId(draw_count - self.rng.random_range(1..=open_count));
            let (sender, operation) = self.generate_operation(ledger, draw);
            let transaction = self.build_transaction(height, sender, operation);
            block.push(Transaction {
                body: ledger.add_current_versions(transaction.body),
                ..transaction
            });
        }
        block
    }

    /// Returns `draw_count` transactions that each open a draw for `duration` blocks.
    fn generate_draws(
        &mut self,
        height: Height,
        draw_count: u64,
        duration: u64,
    ) -> Vec<Transaction> {
        let operation = Operation::CreateDraw(Box::new(DrawTerms {
            name: "Daily draw".to_owned(),
            ticket_price: Amount(10),
            ticket_cap: 200_000,
            close_time_ms: (height.0 + duration) * ROUND_INTERVAL_MS,
            prizes: vec![Prize::Coins(Amount(1_000)); 3],
        }));
        let build_draw = |_| {
            let sender = self.sample_account();
            self.build_transaction(height, sender, operation.clone())
        };
        (0..draw_count).map(build_draw).collect()
    }

    fn generate_operation(&mut self, ledger: &Ledger, draw: DrawId) -> (AccountId, Operation) {
        let account = self.sample_account();
        let item = ItemId(self.rng.random_range(0..ITEM_COUNT));
        let price = Amount(self.rng.random_range(1..10_000));
        let get_owner = || {
            let owner = ledger.get_item(item).and_then(|item| item.owner.get_account());
            owner.expect("no draw of this workload has an item prize")
        };
        match self.rng.random_range(0..10) {
            0 => (account, Operation::Transfer { recipient: self.sample_account(), amount: price }),
            1 => (get_owner(), Operation::TransferItem { item, recipient: account }),
            2 | 3 if self.listings.len() > 10_000 => {
                let index = self.rng.random_range(0..self.listings.len());
                let (item, price) = self.listings.swap_remove(index);
                (account, Operation::BuyItem { item, price })
            }
            2 | 3 => {
                self.listings.push((item, price));
                (get_owner(), Operation::ListItem { item, price })
            }
            _ => {
                let ticket_count = self.rng.random_range(1..=5);
                (account, Operation::BuyTickets { draw, ticket_count })
            }
        }
    }

    fn sample_account(&mut self) -> AccountId {
        AccountId(self.rng.random_range(0..ACCOUNT_COUNT))
    }

    fn build_transaction(
        &mut self,
        height: Height,
        sender: AccountId,
        operation: Operation,
    ) -> Transaction {
        // Senders with the default validity know one of the last three heights.
        let expiry = Height(height.0 + self.rng.random_range(9..=11));
        let salt = self.rng.random_range(0..1 << SALT_BIT_COUNT);
        let max_fee = Amount(if matches!(operation, Operation::CreateDraw(_)) { 1_200 } else { 4 });
        let body = TransactionBody::new(sender, expiry, salt, max_fee, operation);
        // The ledger does not check signatures.
        Transaction::new(body, Ed25519Signature([0; 64]))
    }
}
