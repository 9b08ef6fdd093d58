//! Seeded blocks in which every operation both applies and fails.

use dervanta_ledger::Ledger;
use dervanta_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

pub struct Workload {
    rng: ChaCha8Rng,
    /// Candidates for duplicates.
    previous_transactions: Vec<Transaction>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), previous_transactions: Vec::new() }
    }

    /// Returns the next block of `ledger`, with some duplicates, invalid expiries and low offers.
    pub fn generate_block(&mut self, ledger: &Ledger) -> Vec<Transaction> {
        let mut block = Vec::new();
        for _ in 0..self.rng.random_range(0..40) {
            let (sender, operation) = self.generate_operation(ledger);
            let expiry = ledger.get_height().0 + self.rng.random_range(0..64);
            let salt = u64::from(self.rng.random::<u32>());
            let max_fee =
                *[None, Some(1), Some(3), Some(5_000), Some(5_000)].choose(&mut self.rng).unwrap();
            let mut transaction =
                set_max_fee(build_transaction(sender, expiry, salt, operation), max_fee);
            if max_fee.is_some() {
                let number = (salt % 10 == 0).then(|| build_number(sender, 0, salt / 10 % 2));
                transaction.body =
                    ledger.add_current_versions(transaction.body).with_preconditions(number);
            }
            block.push(transaction);
        }
        self.previous_transactions.extend(block.iter().cloned());
        block.extend(self.previous_transactions.sample(&mut self.rng, 5).cloned());
        block
    }

    fn generate_operation(&mut self, ledger: &Ledger) -> (u32, Operation) {
        let (rng, summary) = (&mut self.rng, ledger.get_summary());
        // Each range includes one ID that does not exist.
        let [account, recipient] = [(); 2].map(|()| rng.random_range(0..=summary.account_count));
        let item = ItemId(rng.random_range(0..=summary.item_count));
        let draw = DrawId(summary.draw_count.saturating_sub(rng.random_range(0..8)));
        let amount = Amount(*[0, 1, 1, 7, 7, 7, 300, u64::MAX].choose(rng).unwrap());
        let owner = match ledger.get_item(item).map(|item| item.owner) {
            Some(Owner::Account(owner)) if rng.random_bool(0.9) => owner.0,
            _ => account,
        };
        let creator = ledger.get_draw(draw).map_or(account, |draw| draw.creator.0);
        match rng.random_range(0..16) {
            0 => (account, Operation::CreateAccount { public_key: get_public_key(), amount }),
            1 => (account, build_transfer(recipient, amount.0)),
            2 => (account, Operation::MintItem { name: "é".repeat(rng.random_range(0..4)) }),
            3 => (owner, Operation::TransferItem { item, recipient: AccountId(recipient) }),
            4 | 5 => (owner, Operation::ListItem { item, price: amount }),
            6 => (owner, Operation::CancelListing { item }),
            7 => (account, Operation::BuyItem { item, price: amount }),
            8 | 9 => {
                let candidates = [Prize::Item(item), Prize::Coins(amount), Prize::Coins(Amount(3))];
                let prize_count = rng.random_range(1..4);
                let prizes: Vec<_> =
                    (0..prize_count).map(|_| *candidates.choose(rng).unwrap()).collect();
                let close_height = ledger.get_height().0 + rng.random_range(1..8);
                (owner, build_draw(amount.0, rng.random_range(1..9), close_height, &prizes))
            }
            11 if rng.random_bool(0.5) => (owner, Operation::BurnItem { item }),
            10 => (creator, Operation::CancelDraw { draw }),
            _ => (account, build_ticket_purchase(draw.0, rng.random_range(1..4))),
        }
    }
}
