//! Marketplace operations that all succeed, and keep the numbers of accounts and items constant.

use dervanta_state::State;
use dervanta_types::*;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SoakOptions;

/// Heights between two draws. Purchases go to the newest one.
const DRAW_INTERVAL: u64 = 4;
/// Length of the repeating pattern of operations.
const PATTERN_LENGTH: usize = 24;

pub(super) struct Workload {
    random: ChaCha8Rng,
    account_count: u32,
    operation_count: usize,
    live_items: Vec<ItemId>,
}

impl Workload {
    pub fn new(options: &SoakOptions) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(0),
            account_count: options.accounts,
            operation_count: options.block_transactions as usize,
            live_items: (0..options.items.into()).map(ItemId).collect(),
        }
    }

    /// Returns the senders and operations of the block after `state`.
    pub fn generate_operations(&mut self, state: &State) -> Vec<(AccountId, Operation)> {
        let (summary, mut operations) = (state.ledger.get_summary(), Vec::new());
        let newest_draw = summary.draw_count.checked_sub(1).map(DrawId);
        if state.tip.height.0.is_multiple_of(DRAW_INTERVAL) {
            operations.push((self.sample_account(), self.create_draw(state)));
        }
        let mut next_item = ItemId(summary.item_count);
        // The items are distinct, so no operation conflicts with another.
        let item_indices = sample(&mut self.random, self.live_items.len(), self.operation_count);
        for (index, item_index) in item_indices.into_iter().enumerate() {
            if operations.len() >= self.operation_count {
                break;
            }
            let (sender, item) = (self.sample_account(), self.live_items[item_index]);
            match (index % PATTERN_LENGTH, newest_draw) {
                (0, _) => {
                    let name = format!("Item {:012}", next_item.0);
                    operations.push((read_holding(state, item).0, Operation::BurnItem { item }));
                    operations.push((sender, Operation::MintItem { name }));
                    self.live_items[item_index] = next_item;
                    next_item.0 += 1;
                }
                (1..=6, _) => operations.push(self.create_trade(state, item)),
                (7..=12, Some(draw)) => {
                    operations.push((sender, Operation::BuyTickets { draw, ticket_count: 1 }));
                }
                _ => {
                    let (recipient, amount) = (self.sample_account(), Amount(10));
                    operations.push((sender, Operation::Transfer { recipient, amount }));
                }
            }
        }
        operations
    }

    fn create_trade(&mut self, state: &State, item: ItemId) -> (AccountId, Operation) {
        let (owner, price) = read_holding(state, item);
        let offset = self.random.random_range(1..self.account_count);
        let recipient = AccountId((owner.0 + offset) % self.account_count);
        match (price, self.random.random_bool(0.75)) {
            (Some(price), true) => (recipient, Operation::BuyItem { item, price }),
            (Some(_), false) => (owner, Operation::CancelListing { item }),
            (None, true) => (owner, Operation::ListItem { item, price: Amount(20) }),
            (None, false) => (owner, Operation::TransferItem { item, recipient }),
        }
    }

    fn create_draw(&self, state: &State) -> Operation {
        let duration_ms = 2 * DRAW_INTERVAL * state.get_parameters().round_interval_ms;
        Operation::CreateDraw(Box::new(DrawTerms {
            name: "Draw".into(),
            ticket_price: Amount(2),
            ticket_cap: DRAW_INTERVAL as u32 * self.operation_count as u32,
            close_time_ms: state.tip.timestamp_ms + duration_ms,
            prizes: vec![Prize::Coins(Amount(100)); 3],
        }))
    }

    fn sample_account(&mut self) -> AccountId {
        AccountId(self.random.random_range(0..self.account_count))
    }
}

/// Returns the owner and the price of a live `item`.
fn read_holding(state: &State, item: ItemId) -> (AccountId, Option<Amount>) {
    let record = state.ledger.get_item(item).expect("every mint has succeeded");
    (record.owner.get_account().expect("no live item is burned or a prize"), record.price)
}
