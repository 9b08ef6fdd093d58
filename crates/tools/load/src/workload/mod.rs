//! Generates marketplace traffic from a delayed view of the state. It performs no I/O.
//!
//! Outcomes arrive seconds after their requests, so the generator reserves what a request in
//! flight uses: an item leaves its pool until a block mentions it, and tickets are counted when
//! they are requested. The workload copies what it needs from each block, so that generating a
//! request never waits for the replay of the next one.

mod accounts;
mod draws;
mod extended;
mod items;
mod market;
mod players;
mod zipf;

use std::ops::Range;
use std::sync::Arc;

use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::{
    AccountId, Amount, AssetId, CollectionId, Cosigner, Created, DrawTerms, Operation, Outcome,
    Parameters, Precondition, Prize,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::accounts::AccountPool;
use self::draws::{DrawKind, DrawPool};
use self::items::ItemPools;
use self::market::MarketPools;
use self::players::PlayerPool;
use crate::{Keyring, Request};

/// Time from a closing purchase to its draw's close.
const CLOSING_LEAD_MS: Range<u64> = 2_000..3_000;
/// Maximum price of an item, and maximum amount of a transfer or a coin prize.
const MAX_AMOUNT: u64 = 100;
/// Maximum number of item operations of each kind in the setup.
const MAX_SETUP_ITEM_COUNT: usize = 5000;
/// Number of draws in the setup, besides those that scale with the rate.
const MIN_SETUP_DRAW_COUNT: usize = 12;
/// Share of the requests of the extended mix that use the market.
const MARKET_SHARE: f64 = 0.25;
/// Share of its other requests that the default mix does not have.
const EXTENDED_SHARE: f64 = 0.4;

/// The kinds of transactions that a workload generates.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Plain purchases, trades and transfers
    #[default]
    Default,
    /// Also groups, sponsors, key changes, collections, draw rules and the market
    Extended,
}

/// The seeded marketplace workload.
pub struct Workload {
    rng: ChaCha8Rng,
    keyring: Arc<Keyring>,
    accounts: AccountPool,
    items: ItemPools,
    draws: DrawPool,
    /// The draws whose tickets are not priced in coins.
    asset_draws: DrawPool,
    market: MarketPools,
    mix: Mix,
    players: PlayerPool,
    /// Each with its issuer.
    collections: Vec<(CollectionId, AccountId)>,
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
            asset_draws: DrawPool::new(parameters.round_interval_ms),
            market: MarketPools::default(),
            mix: Mix::Default,
            players: PlayerPool::default(),
            collections: Vec::new(),
            competing_purchase: None,
            keyring,
        }
    }

    /// Replaces the default mix.
    #[must_use]
    pub fn with_mix(self, mix: Mix) -> Self {
        Self { mix, ..self }
    }

    /// Returns the draws, listings and items that must be final before a load of `rate` starts.
    pub fn generate_setup(&mut self, rate: u32, now_ms: u64) -> Vec<Request> {
        let mut requests = Vec::new();
        let draw_count = MIN_SETUP_DRAW_COUNT + rate as usize / 50;
        for &kind in DrawKind::ALL.iter().cycle().take(draw_count) {
            requests.push(self.create_draw(kind, now_ms));
        }
        let item_count = (rate as usize).min(MAX_SETUP_ITEM_COUNT);
        for _ in 0..item_count.min(self.items.get_unlisted_count() / 2) {
            requests.extend(self.list_item());
        }
        for _ in self.items.get_unlisted_count()..item_count {
            requests.push(self.mint_item());
        }
        requests.extend((self.mix == Mix::Extended).then(|| self.create_studio()));
        requests
    }

    /// Returns the request to send at the Unix time `now_ms`.
    pub fn generate_request(&mut self, now_ms: u64) -> Request {
        if let Some(operation) = self.competing_purchase.take() {
            return self.add_sender(operation);
        }
        if self.mix == Mix::Extended
            && self.rng.random_bool(MARKET_SHARE)
            && let Some(request) = self.generate_market_request(now_ms)
        {
            return request;
        }
        if self.mix == Mix::Extended
            && self.rng.random_bool(EXTENDED_SHARE)
            && let Some(request) = self.generate_extended_request(now_ms)
        {
            return request;
        }
        let request = match self.rng.random_range(0..1000) {
            0..605 => self.buy_tickets(now_ms),
            605..895 => Some(self.generate_item_request()),
            895..915 => Some(self.create_account()),
            915..921 => {
                let kind = DrawKind::sample_kind(&mut self.rng);
                Some(self.create_draw(kind, now_ms))
            }
            921 => self.draws.take_cancellation(),
            _ => None,
        };
        request.unwrap_or_else(|| self.transfer_coins())
    }

    /// Releases the reservations that `block` ends. `model` is the state after `block`.
    pub fn observe_block(&mut self, model: &Model, block: &ReplayedBlock<'_>) {
        for index in model.items.iter_last_changes() {
            self.items.add_item(&self.keyring, model, index);
        }
        self.accounts.observe_block(&self.keyring, model);
        for (body, receipt) in &block.executions {
            if let Outcome::Applied(Created::Draw(draw)) = receipt.outcome
                && self.keyring.has_account(model, body.sender)
            {
                let is_in_coins =
                    model.draws.get_records()[draw.to_index()].get_asset() == AssetId::COIN;
                if is_in_coins { &mut self.draws } else { &mut self.asset_draws }
                    .add_draw(model, draw);
            }
        }
        self.draws.remove_closed_draws(model);
        if self.mix == Mix::Extended {
            self.asset_draws.remove_closed_draws(model);
            self.observe_extended_requests(model, block);
            self.observe_market_requests(model, block);
        }
    }

    /// Returns whether `operation` buys tickets of a draw that closes 2 to 3 s after `now_ms`.
    pub fn is_closing_purchase(&self, operation: &Operation, now_ms: u64) -> bool {
        self.find_close_time_ms(operation)
            .is_some_and(|time_ms| CLOSING_LEAD_MS.contains(&time_ms.saturating_sub(now_ms)))
    }

    /// Returns the close time of the open draw whose tickets `operation` buys.
    pub fn find_close_time_ms(&self, operation: &Operation) -> Option<u64> {
        let (draw, _) = operation.get_purchase()?;
        self.draws.get_close_time_ms(draw).or_else(|| self.asset_draws.get_close_time_ms(draw))
    }

    /// Returns the seed of the signing key of `signer`, which is from the last generated requests.
    pub fn get_seed(&self, signer: Cosigner) -> [u8; 32] {
        match signer {
            Cosigner::Key(key) => self.players.get_seed(&key),
            Cosigner::Account(account) => (self.accounts.find_created_seed(account))
                .or_else(|| self.players.find_account_seed(account))
                .unwrap_or_else(|| self.keyring.derive_genesis_seed(account)),
        }
    }

    /// Falls back from a purchase to a listing to a mint when a pool is empty, which refills it.
    fn generate_item_request(&mut self) -> Request {
        let request = match self.rng.random_range(0..100) {
            0..30 => self.buy_item().or_else(|| self.list_item()),
            30..37 => self.cancel_listing().or_else(|| self.list_item()),
            37..75 => self.list_item(),
            75..92 => self.transfer_item(),
            _ => None,
        };
        request.unwrap_or_else(|| self.mint_item())
    }

    fn buy_tickets(&mut self, now_ms: u64) -> Option<Request> {
        let operation = self.draws.reserve_tickets(&mut self.rng, now_ms)?;
        Some(self.add_sender(operation))
    }

    fn create_draw(&mut self, kind: DrawKind, now_ms: u64) -> Request {
        let (sender, terms, preconditions) = self.generate_draw(kind, now_ms);
        Request { preconditions, ..Request::new(sender, Operation::CreateDraw(terms)) }
    }

    /// Returns the creator and the terms of a new draw, and the preconditions of its prizes.
    fn generate_draw(
        &mut self,
        kind: DrawKind,
        now_ms: u64,
    ) -> (AccountId, Box<DrawTerms>, Vec<Precondition>) {
        let has_item_prize = self.rng.random_bool(0.3);
        let item = has_item_prize.then(|| self.items.take_unlisted(&mut self.rng)).flatten();
        let mut prizes: Vec<Prize> = item.iter().map(|item| Prize::Item(item.id)).collect();
        for _ in 0..self.rng.random_range(1..=3) {
            prizes.push(Prize::Coins(self.sample_amount()));
        }
        let sender = match item {
            Some(item) => item.owner,
            None => self.accounts.sample_account(&mut self.rng),
        };
        let terms = self.draws.generate_terms(&mut self.rng, kind, prizes, now_ms);
        (sender, Box::new(terms), Vec::from_iter(item.map(|item| item.create_precondition())))
    }

    fn buy_item(&mut self) -> Option<Request> {
        let item = self.items.take_listed(&mut self.rng)?;
        let operation = Operation::BuyItem { item: item.id, price: item.price? };
        self.competing_purchase = self.rng.random_bool(0.1).then(|| operation.clone());
        Some(self.add_sender(operation))
    }

    fn cancel_listing(&mut self) -> Option<Request> {
        let item = self.items.take_listed(&mut self.rng)?;
        Some(item.create_request(Operation::CancelListing { item: item.id }))
    }

    fn list_item(&mut self) -> Option<Request> {
        let item = self.items.take_unlisted(&mut self.rng)?;
        let operation = Operation::ListItem { item: item.id, price: self.sample_amount() };
        Some(item.create_request(operation))
    }

    fn transfer_item(&mut self) -> Option<Request> {
        let item = self.items.take_unlisted(&mut self.rng)?;
        let recipient = self.accounts.sample_account(&mut self.rng);
        let operation = Operation::TransferItem { item: item.id, recipient };
        Some(item.create_request(operation))
    }

    fn mint_item(&mut self) -> Request {
        let name = format!("Item {}", self.rng.random::<u16>());
        self.add_sender(Operation::MintItem { name })
    }

    fn transfer_coins(&mut self) -> Request {
        let recipient = self.accounts.sample_account(&mut self.rng);
        let amount = self.sample_amount();
        self.add_sender(Operation::Transfer { recipient, amount })
    }

    fn create_account(&mut self) -> Request {
        let keys = self.keyring.get_created_keys();
        let public_key = *keys.choose(&mut self.rng).expect("the keyring has created keys");
        let (sender, amount) = self.accounts.sample_funding(&mut self.rng);
        Request::new(sender, Operation::CreateAccount { public_key, amount })
    }

    fn add_sender(&mut self, operation: Operation) -> Request {
        Request::new(self.accounts.sample_account(&mut self.rng), operation)
    }

    fn sample_amount(&mut self) -> Amount {
        Amount(self.rng.random_range(1..=MAX_AMOUNT))
    }
}
