//! Seeded blocks of market operations and of those that interact with them. Supplies are scarce.

use dervanta_ledger::Ledger;
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::market::*;

/// Number of the newest records of a kind among which an operation selects.
const RECENT_RECORD_COUNT: u64 = 8;

pub struct MarketWorkload(ChaCha8Rng);

impl MarketWorkload {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Returns a genesis whose state has a price.
    pub fn create_fixture() -> Fixture {
        Fixture::create_funded(Parameters { state_byte_price: Amount(1), ..build_parameters() })
    }

    pub fn generate_block(&mut self, ledger: &Ledger) -> Vec<Transaction> {
        (0..60).map(|_| self.generate_transaction(ledger)).collect()
    }

    /// A fifth of the transactions are groups, of which most fail after some of their writes.
    pub fn generate_transaction(&mut self, ledger: &Ledger) -> Transaction {
        let mut generator = Generator { rng: &mut self.0, ledger };
        let (sender, operation) = generator.generate_operation();
        let mut transaction = build_transaction(sender, 0, 0, operation.clone());
        if generator.sample_below(5) == 0 {
            let mut group = GroupBuilder::new(sender, operation);
            for _ in 0..=generator.sample_below(3) {
                let (signer, operation) = generator.generate_operation();
                group = group.add_operation(signer, operation);
            }
            transaction = group.build();
        } else if let grant = generator.sample_grant()
            && ledger.get_grant(grant).is_some_and(|grant| grant.account.0 == sender)
            && operation.get_grant_usage(AccountId(sender)).is_some()
        {
            transaction = add_scoped_key(transaction, grant.0);
        }
        transaction.body.expiry = ledger.get_height().get_next();
        transaction.body.salt = generator.sample_below(1 << SALT_BIT_COUNT);
        Transaction { body: ledger.add_current_versions(transaction.body), ..transaction }
    }
}

struct Generator<'a> {
    rng: &'a mut ChaCha8Rng,
    ledger: &'a Ledger,
}

impl Generator<'_> {
    fn generate_operation(&mut self) -> (u32, Operation) {
        loop {
            if let Some((sender, operation)) = self.generate_plausible_operation() {
                let is_other_sender = self.sample_below(12) == 0;
                return (if is_other_sender { self.sample_account() } else { sender }, operation);
            }
        }
    }

    /// Returns `None` if the state lacks a record that the selected kind of operation needs.
    fn generate_plausible_operation(&mut self) -> Option<(u32, Operation)> {
        let (ledger, summary) = (self.ledger, self.ledger.get_summary());
        let (account, recipient) = (self.sample_account(), self.sample_below(22) as u32);
        let (issuer, asset) = (self.sample_below(2) as u32, self.sample_asset());
        let (amount, count) = (self.sample_below(30), 1 + self.sample_below(4) as u32);
        let excess = u64::from(self.sample_below(15) == 0);
        let expiry_height = ledger.get_height().0 + 1 + self.sample_below(6);
        let item = self.sample_recent(summary.item_count);
        let owner = ledger.get_item(ItemId(item)).and_then(|item| item.owner.get_account());
        let owner = owner.map_or(account, |owner| owner.0);
        let (collection, draw) = (self.sample_collection(), self.sample_recent(summary.draw_count));
        let [table, offer] = [RootKind::TABLES, RootKind::OFFERS]
            .map(|kind| self.sample_recent(kind.find_root(&ledger.list_roots()).leaf_count));
        Some(match self.sample_below(41) {
            0 => (issuer, build_asset([None, Some(3_000), Some(300)][amount as usize % 3])),
            1..=4 => {
                let amount = if excess > 0 { u64::MAX - 5_000 } else { 10 * amount };
                (
                    ledger.get_asset(AssetId(asset))?.issuer.0,
                    build_asset_mint(asset, amount, account),
                )
            }
            5 | 6 => (account, build_asset_transfer(asset, amount, recipient)),
            7 => (account, build_asset_burn(asset, amount)),
            8 => (issuer, build_royalty_collection(5 + 2 * amount, 150_000 * (count - 1))),
            9 => {
                let issuer = ledger.get_collection(CollectionId(collection))?.issuer.0;
                (issuer, build_editions(collection, count, account))
            }
            10 => (issuer, Operation::MintItem { name: String::new() }),
            11 => match count {
                1 => (owner, Operation::BurnItem { item: ItemId(item) }),
                2 => (owner, build_item_transfer(item, recipient)),
                3 => (owner, build_listing(item, amount)),
                _ => (owner, Operation::CancelListing { item: ItemId(item) }),
            },
            12..=14 => {
                let (expiry, commission) =
                    ((count > 2).then_some(expiry_height), self.sample_commission());
                (owner, build_market_listing(item, (asset, amount), expiry, commission))
            }
            15..=17 => {
                let record = ledger.get_item(ItemId(item))?;
                let listing =
                    record.listing.as_deref().copied().or(record.price.map(Listing::from_coins))?;
                let asset = self.vary_asset(listing.asset);
                (account, build_market_purchase(item, asset, listing.price.0 + excess))
            }
            18..=21 => (issuer, self.generate_table(item)),
            22..=28 => {
                let terms = ledger
                    .get_table(TableId(table))
                    .map(|table| (table.terms.asset, table.terms.price.0));
                let (asset, price) = terms.unwrap_or_default();
                let payment = (self.vary_asset(asset), price * u64::from(count) + excess);
                let outcome_index = if amount == 1 { MinStock::TIES_FLAG } else { 0 };
                let min_stock = (amount < 3).then_some(MinStock { outcome_index, count });
                let request = build_play_request(table, count, payment, recipient);
                (account, MarketOperation::Play(PlayRequest { min_stock, ..request }).into())
            }
            29 => (
                ledger.get_table(TableId(table)).filter(|_| count > 2)?.creator.0,
                build_table_closure(table),
            ),
            30 | 31 => {
                let target = match amount % 2 {
                    0 => (OfferTarget::Item(ItemId(item)), 1),
                    _ => (OfferTarget::Collection(CollectionId(collection)), count),
                };
                (
                    account,
                    build_offer(target, (asset, amount), expiry_height, self.sample_commission()),
                )
            }
            32 | 33 => self.generate_acceptance(offer, item, excess)?,
            34 => (ledger.get_offer(OfferId(offer))?.bidder.0, build_offer_cancellation(offer)),
            35 | 36 => (account, self.generate_draw(expiry_height)),
            40 => (
                account,
                match amount {
                    0..3 => MarketOperation::RevokeAllGrants.into(),
                    3..8 => MarketOperation::RevokeGrant { grant: self.sample_grant() }.into(),
                    _ => {
                        let budgets = [
                            (BudgetKind::COINS, 10 * amount),
                            (BudgetKind::Spending(AssetId(1)), 50),
                            (BudgetKind::Items, 2),
                        ];
                        let version = ledger.get_account_grants(AccountId(account)).version;
                        build_grant(build_grant_terms(&budgets, &[issuer], expiry_height), version)
                    }
                },
            ),
            _ => {
                let record = ledger.get_draw(DrawId(draw))?;
                if amount < 5 {
                    return Some((record.creator.0, Operation::CancelDraw { draw: DrawId(draw) }));
                }
                let total = record.terms.ticket_price.0 * u64::from(count) + excess;
                let buyer = if total == 0 { recipient % ACCOUNT_COUNT } else { account };
                (
                    buyer,
                    build_asset_tickets(draw, count, self.vary_asset(record.get_asset()), total),
                )
            }
        })
    }

    fn generate_table(&mut self, item: u64) -> Operation {
        let kind = [TableKind::Series, TableKind::FixedOdds][self.sample_below(2) as usize];
        let outcomes = Vec::from_iter((0..=self.sample_below(3)).map(|_| {
            let weight = 1 + self.sample_below(5) as u32;
            match self.sample_below(6) {
                0 if kind == TableKind::Series => (1, TablePrize::Item(ItemId(item))),
                0 | 1 => (weight, TablePrize::Nothing),
                2 | 3 => (weight, TablePrize::Edition(CollectionId(self.sample_collection()))),
                _ => (weight, build_amount_prize(self.sample_asset(), 1 + self.sample_below(20))),
            }
        }));
        build_table(kind, (self.sample_asset(), self.sample_below(4)), &outcomes)
    }

    fn generate_acceptance(
        &mut self,
        offer: u64,
        item: u64,
        excess: u64,
    ) -> Option<(u32, Operation)> {
        let OfferTerms { target, asset, price, commission, .. } =
            self.ledger.get_offer(OfferId(offer))?.terms;
        let item = if let OfferTarget::Item(item) = target { item } else { ItemId(item) };
        let record = self.ledger.get_item(item)?;
        let owner = record.owner.get_account()?;
        let edition = record.edition.filter(|_| owner != record.issuer);
        let collection = edition.and_then(|edition| self.ledger.get_collection(edition.collection));
        let shares = [
            collection.map(|record| record.terms.royalty_ppm),
            commission.map(|entry| entry.share_ppm),
        ];
        let deduction = shares.into_iter().flatten().map(|ppm| price.compute_share(ppm).0).sum();
        let proceeds = price.0.saturating_sub(deduction) + excess;
        Some((owner.0, build_acceptance(offer, item.0, self.vary_asset(asset), proceeds)))
    }

    fn generate_draw(&mut self, close_height: u64) -> Operation {
        let prize = Prize::from_amount(AssetId(self.sample_asset()), Amount(self.sample_below(9)));
        let draw = build_draw(self.sample_below(3), 8, close_height, &[prize]);
        let mut rules = vec![
            DrawRule::Asset(AssetId(self.sample_asset())),
            build_tier_rule(3, 2, 300_000 * self.sample_below(2) as u32),
            DrawRule::MinTicketCount(4),
            DrawRule::FixedOdds,
        ];
        rules.retain(|_| self.sample_below(2) == 0);
        add_draw_rules(draw, &rules)
    }

    fn sample_below(&mut self, bound: u64) -> u64 {
        self.rng.random_range(0..bound)
    }

    /// Few accounts trade, so that they hold each asset.
    fn sample_account(&mut self) -> u32 {
        self.sample_below(4) as u32
    }

    /// Returns one of the newest of `record_count` IDs, or the next one.
    fn sample_recent(&mut self, record_count: u64) -> u64 {
        record_count.saturating_sub(self.sample_below(RECENT_RECORD_COUNT))
    }

    fn sample_grant(&mut self) -> GrantId {
        GrantId(
            self.sample_recent(RootKind::GRANTS.find_root(&self.ledger.list_roots()).leaf_count)
                as u32,
        )
    }

    fn sample_collection(&mut self) -> u64 {
        self.sample_recent(self.ledger.get_summary().collections.leaf_count)
    }

    fn sample_asset(&mut self) -> u32 {
        self.sample_below(6).saturating_sub(1) as u32
    }

    fn vary_asset(&mut self, asset: AssetId) -> u32 {
        if self.sample_below(15) == 0 { self.sample_asset() } else { asset.0 }
    }

    fn sample_commission(&mut self) -> Option<Commission> {
        let share_ppm = [0, 25_000, 333_333, 800_000][self.sample_below(4) as usize];
        build_commission(self.sample_below(21) as u32, share_ppm).filter(|_| share_ppm > 0)
    }
}
