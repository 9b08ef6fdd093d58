//! Generates marketplace traffic from a delayed view of the state. It performs no I/O.
//!
//! Outcomes arrive seconds after their requests, so the generator reserves what a request in
//! flight uses: an item leaves its pool until a block mentions it, and tickets are counted when
//! they are requested.

mod accounts;
mod draws;
mod items;

use std::sync::Arc;

use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::{AccountId, Amount, Created, Operation, Outcome, Parameters, Prize};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::accounts::AccountPool;
use self::draws::{DrawKind, DrawPool, MIN_TICKET_CAP};
use self::items::ItemPools;
use super::Keyring;

/// Maximum price of an item, and maximum amount of a transfer or a coin prize.
const MAX_AMOUNT: u64 = 100;
/// Maximum number of item operations of each kind in the setup.
const MAX_SETUP_ITEM_COUNT: usize = 5000;
/// Number of draws in the setup, besides those that scale with the rate.
const MIN_SETUP_DRAW_COUNT: usize = 12;
/// Coins that a creator holds for each ticket of a draw, so that deposits do not exhaust its balance.
const BALANCE_PER_TICKET: u64 = 500;

/// An operation with its sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Account that signs.
    pub sender: AccountId,
    /// Requested effect.
    pub operation: Operation,
}

/// The seeded marketplace workload.
pub struct Workload {
    rng: ChaCha8Rng,
    keyring: Arc<Keyring>,
    accounts: AccountPool,
    items: ItemPools,
    draws: DrawPool,
    /// A purchase that competes with the previous request for the same item.
    competing_purchase: Option<Operation>,
}

impl Workload {
    /// Starts from the state in `model`. `keyring` must hold at least one genesis account.
    pub fn new(seed: u64, keyring: Arc<Keyring>, model: &Model, parameters: &Parameters) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            accounts: AccountPool::new(&keyring, model),
            items: ItemPools::new(&keyring, model),
            draws: DrawPool::new(parameters.round_interval_ms),
            competing_purchase: None,
            keyring,
        }
    }

    /// Returns the draws, listings and items that must be final before a load of `rate` starts.
    pub fn generate_setup(&mut self, model: &Model, rate: u32, now_ms: u64) -> Vec<Request> {
        let mut requests = Vec::new();
        let draw_count = MIN_SETUP_DRAW_COUNT + rate as usize / 50;
        for &kind in DrawKind::ALL.iter().cycle().take(draw_count) {
            requests.push(self.create_draw(model, kind, now_ms));
        }
        let item_count = (rate as usize).min(MAX_SETUP_ITEM_COUNT);
        for _ in 0..item_count.min(self.items.get_unlisted_count() / 2) {
            requests.extend(self.list_item(model));
        }
        for _ in self.items.get_unlisted_count()..item_count {
            requests.push(self.mint_item(model));
        }
        requests
    }

    /// Returns the request to send at the Unix time `now_ms`.
    pub fn generate_request(&mut self, model: &Model, now_ms: u64) -> Request {
        if let Some(operation) = self.competing_purchase.take() {
            return self.add_sender(model, operation);
        }
        let request = match self.rng.random_range(0..1000) {
            0..605 => self.buy_tickets(model, now_ms),
            605..895 => Some(self.generate_item_request(model)),
            895..915 => Some(self.create_account(model)),
            915..921 => {
                let kind = DrawKind::sample_kind(&mut self.rng);
                Some(self.create_draw(model, kind, now_ms))
            }
            921 => self.draws.take_cancellation(model),
            _ => None,
        };
        request.unwrap_or_else(|| self.transfer_coins(model))
    }

    /// Releases the reservations that `block` ends. `model` is the state after `block`.
    pub fn observe_block(&mut self, model: &Model, block: &ReplayedBlock<'_>) {
        for index in model.items.iter_last_changes() {
            self.items.add_item(&self.keyring, model, index);
        }
        for (body, receipt) in &block.executions {
            match receipt.outcome {
                Outcome::Applied(Created::Account(account)) => {
                    self.accounts.add_account(&self.keyring, model, account);
                }
                Outcome::Applied(Created::Draw(draw)) => {
                    if self.keyring.has_account(model, body.sender) {
                        self.draws.add_draw(model, draw);
                    }
                }
                Outcome::Applied(_) | Outcome::Failed(_) => {}
            }
        }
        self.draws.remove_closed_draws(model);
    }

    /// Falls back from a purchase to a listing to a mint when a pool is empty, which refills it.
    fn generate_item_request(&mut self, model: &Model) -> Request {
        let request = match self.rng.random_range(0..100) {
            0..30 => self.buy_item(model).or_else(|| self.list_item(model)),
            30..37 => self.cancel_listing(model).or_else(|| self.list_item(model)),
            37..75 => self.list_item(model),
            75..92 => self.transfer_item(model),
            _ => None,
        };
        request.unwrap_or_else(|| self.mint_item(model))
    }

    fn buy_tickets(&mut self, model: &Model, now_ms: u64) -> Option<Request> {
        let operation = self.draws.reserve_tickets(&mut self.rng, now_ms)?;
        Some(self.add_sender(model, operation))
    }

    fn create_draw(&mut self, model: &Model, kind: DrawKind, now_ms: u64) -> Request {
        let has_item_prize = self.rng.random_bool(0.3);
        let item = has_item_prize.then(|| self.items.take_unlisted(&mut self.rng, model)).flatten();
        let mut prizes: Vec<Prize> = item.iter().map(|item| Prize::Item(item.id)).collect();
        for _ in 0..self.rng.random_range(1..=3) {
            prizes.push(Prize::Coins(self.sample_amount()));
        }
        let sender = match item {
            Some(item) => item.owner,
            None => self.accounts.sample_account(&mut self.rng, model),
        };
        let balance = model.accounts.get_records()[sender.to_index()].balance.0;
        let max_ticket_cap = u32::try_from(balance / BALANCE_PER_TICKET).unwrap_or(u32::MAX);
        let mut terms = self.draws.generate_terms(&mut self.rng, kind, prizes, now_ms);
        terms.ticket_cap = terms.ticket_cap.min(max_ticket_cap).max(MIN_TICKET_CAP);
        Request { sender, operation: Operation::CreateDraw(Box::new(terms)) }
    }

    fn buy_item(&mut self, model: &Model) -> Option<Request> {
        let item = self.items.take_listed(&mut self.rng, model)?;
        let operation = Operation::BuyItem { item: item.id, price: item.price? };
        self.competing_purchase = self.rng.random_bool(0.1).then(|| operation.clone());
        Some(self.add_sender(model, operation))
    }

    fn cancel_listing(&mut self, model: &Model) -> Option<Request> {
        let item = self.items.take_listed(&mut self.rng, model)?;
        Some(Request { sender: item.owner, operation: Operation::CancelListing { item: item.id } })
    }

    fn list_item(&mut self, model: &Model) -> Option<Request> {
        let item = self.items.take_unlisted(&mut self.rng, model)?;
        let operation = Operation::ListItem { item: item.id, price: self.sample_amount() };
        Some(Request { sender: item.owner, operation })
    }

    fn transfer_item(&mut self, model: &Model) -> Option<Request> {
        let item = self.items.take_unlisted(&mut self.rng, model)?;
        let recipient = self.accounts.sample_account(&mut self.rng, model);
        let operation = Operation::TransferItem { item: item.id, recipient };
        Some(Request { sender: item.owner, operation })
    }

    fn mint_item(&mut self, model: &Model) -> Request {
        let name = format!("Item {}", self.rng.random::<u16>());
        self.add_sender(model, Operation::MintItem { name })
    }

    fn transfer_coins(&mut self, model: &Model) -> Request {
        let recipient = self.accounts.sample_account(&mut self.rng, model);
        let amount = self.sample_amount();
        self.add_sender(model, Operation::Transfer { recipient, amount })
    }

    fn create_account(&mut self, model: &Model) -> Request {
        let keys = self.keyring.get_created_keys();
        let public_key = *keys.choose(&mut self.rng).expect("the keyring has created keys");
        let (sender, amount) = self.accounts.sample_funding(&mut self.rng, model);
        Request { sender, operation: Operation::CreateAccount { public_key, amount } }
    }

    fn add_sender(&mut self, model: &Model, operation: Operation) -> Request {
        Request { sender: self.accounts.sample_account(&mut self.rng, model), operation }
    }

    fn sample_amount(&mut self) -> Amount {
        Amount(self.rng.random_range(1..=MAX_AMOUNT))
    }
}

/// Returns a rank in `0..count`, with a probability close to that of Zipf's law with exponent 1.
/// `count` must be positive.
fn sample_zipf_rank(rng: &mut ChaCha8Rng, count: usize) -> usize {
    let rank = (count as f64 + 1.0).powf(rng.random()) as usize;
    rank.clamp(1, count) - 1
}
