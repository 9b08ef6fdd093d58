//! The requests of the extended mix that use the market.
//!
//! One account of the shard, the studio, issues a currency and a collection. Prices are in that
//! currency or in coins.

mod assets;
mod grants;
mod sales;
mod tables;

use std::collections::BTreeMap;

use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::*;
use rand::RngExt;

use self::grants::GrantPool;
use self::tables::TablePool;
use super::Workload;
use crate::Request;

#[derive(Clone, Copy)]
struct Studio {
    account: AccountId,
    currency: AssetId,
    collection: CollectionId,
}

#[derive(Default)]
pub(super) struct MarketPools {
    /// `None` until its creation is final.
    studio: Option<Studio>,
    /// An entry for each mint of the currency.
    holders: Vec<AccountId>,
    tables: TablePool,
    /// The unexpired offers, each with the quantity that no request has reserved.
    offers: BTreeMap<OfferId, Offer>,
    grants: GrantPool,
}

impl Workload {
    /// Returns `None` if a pool has nothing for the sampled kind of request.
    pub(super) fn generate_market_request(&mut self, now_ms: u64) -> Option<Request> {
        let kind = self.rng.random_range(0..100);
        let Some(studio) = self.market.studio else {
            return (kind == 0).then(|| self.create_studio());
        };
        match kind {
            0 => Some(self.create_token()),
            1..6 => Some(self.mint_currency(studio)),
            6..14 => Some(self.move_currency(studio)),
            14..16 => Some(self.create_asset_draw(studio, now_ms)),
            16..28 => self.buy_asset_tickets(studio, now_ms),
            28..30 => Some(self.create_table(studio)),
            30..32 => self.market.tables.take_closure(),
            32..56 => self.buy_plays(),
            56..65 => self.list_item_with_terms(studio, now_ms),
            65..73 => self.buy_listing(now_ms),
            73..80 => self.create_offer(studio, now_ms),
            80..86 => self.accept_offer(now_ms),
            86 => self.cancel_offer(now_ms),
            87..90 => self.create_grant(studio, now_ms),
            _ => self.use_grant(studio),
        }
    }

    pub(super) fn observe_market_requests(&mut self, model: &Model, block: &ReplayedBlock<'_>) {
        let market = &mut self.market;
        for (body, receipt) in &block.executions {
            if !body.uses_market() || !self.keyring.has_account(model, body.sender) {
                continue;
            }
            market.grants.observe_transaction(model, body, receipt.outcome);
            let created = match (receipt.group.as_deref(), &receipt.outcome) {
                (Some(GroupOutcome::Applied(created)), _) => &created[..],
                (_, Outcome::Applied(created)) => std::slice::from_ref(created),
                (_, Outcome::Failed(_)) => continue,
            };
            if let [Created::Asset(currency), Created::Collection(collection), ..] = *created {
                market.studio.get_or_insert(Studio { account: body.sender, currency, collection });
            }
            for (operation, created) in body.iter_operations().zip(created) {
                market.add_record(model, operation, *created);
            }
        }
        let timestamp_ms = model.get_timestamp_ms(model.get_height()).expect("it is replayed");
        market.offers.retain(|_, offer| offer.terms.expiry_time_ms > timestamp_ms);
    }
}

impl MarketPools {
    /// Takes an applied `operation` with its result.
    fn add_record(&mut self, model: &Model, operation: &Operation, created: Created) {
        let currency = self.studio.map(|studio| studio.currency);
        match (operation.get_market_operation(), created) {
            (Some(&MarketOperation::MintAsset { asset, recipient, .. }), _)
                if Some(asset) == currency =>
            {
                self.holders.push(recipient);
            }
            (_, Created::Table(id)) => {
                self.tables.add_table(id, &model.market.tables.get_records()[id.to_index()]);
            }
            (_, Created::Offer(id)) => {
                self.offers.insert(id, model.market.offers.get_records()[id.to_index()]);
            }
            _ => {}
        }
    }
}
