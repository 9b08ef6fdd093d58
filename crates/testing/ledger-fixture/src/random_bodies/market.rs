//! The steps that use the market. Each samples its IDs in order of encoding.

use dervanta_types::*;
use rand::RngExt;

use super::Draft;
use crate::fixture::build_draw;
use crate::market::*;

impl Draft<'_> {
    /// Performs [`Self::sample_operation`] for the market.
    pub(super) fn sample_market_operation(&mut self) -> (Option<AccountId>, Operation) {
        let ledger = self.ledger;
        let amount = self.choose_value(&[0, 1, 7, 7, 40, 999, u64::MAX / 2, u64::MAX]);
        let count = self.choose_value(&[1, 1, 2, 3]);
        let expiry_height = ledger.get_height().0 + self.choose_value(&[1, 20, 200, 200]);
        match self.rng.random_range(0..26) {
            0 => (None, build_asset(self.choose_value(&[None, Some(2_000)]))),
            1..4 => {
                let (asset, issuer) = self.sample_asset();
                (issuer, build_asset_mint(asset, amount, self.sample_account().0))
            }
            4 => {
                (None, build_asset_transfer(self.sample_asset().0, amount, self.sample_account().0))
            }
            5 => (None, build_asset_burn(self.sample_asset().0, amount)),
            6..9 => {
                let ((item, owner), price) = (self.sample_item(), (self.sample_asset().0, amount));
                let commission = self.sample_commission();
                (owner, build_market_listing(item.0, price, Some(expiry_height), commission))
            }
            9 | 10 => {
                let (item, _) = self.sample_item();
                let listing = ledger.get_item(item).and_then(|item| item.listing);
                let (asset, price) =
                    listing.map_or((0, amount), |listing| (listing.asset.0, listing.price.0));
                (None, build_market_purchase(item.0, asset, price))
            }
            11..14 => self.sample_table_creation(amount % 8),
            kind @ 14..18 => {
                let (table, creator) = self.sample_market_id(RootKind::TABLES, |step| {
                    matches!(step, MarketOperation::CreateTable(_))
                });
                let record = ledger.get_table(TableId(table));
                if kind == 14 {
                    return (
                        creator.or(record.map(|table| table.creator)),
                        build_table_closure(table),
                    );
                }
                let min_stock = [None, Some(0), Some(MinStock::TIES_FLAG)][(amount % 3) as usize]
                    .map(|outcome_index| MinStock { outcome_index, count });
                let payment = record.map_or((0, 0), |PrizeTable { terms, .. }| {
                    (terms.asset.0, terms.price.0 * u64::from(count))
                });
                self.next_bit += 1;
                let request = build_play_request(table, count, payment, self.sample_account().0);
                (None, MarketOperation::Play(PlayRequest { min_stock, ..request }).into())
            }
            18 | 19 => {
                let target = match count {
                    1 => OfferTarget::Item(self.sample_item().0),
                    _ => OfferTarget::Collection(self.sample_collection().0),
                };
                let price = (self.sample_asset().0, amount);
                (None, build_offer((target, count), price, expiry_height, self.sample_commission()))
            }
            kind @ 20..23 => {
                let (offer, bidder) = self.sample_market_id(RootKind::OFFERS, |step| {
                    matches!(step, MarketOperation::CreateOffer(_))
                });
                let record = ledger.get_offer(OfferId(offer));
                if kind == 20 {
                    return (
                        bidder.or(record.map(|offer| offer.bidder)),
                        build_offer_cancellation(offer),
                    );
                }
                let (item, owner) = self.sample_item();
                let (asset, price) =
                    record.map_or((0, 0), |Offer { terms, .. }| (terms.asset.0, terms.price.0));
                (owner, build_acceptance(offer, item.0, asset, price))
            }
            23 => {
                let asset = AssetId(self.sample_asset().0);
                let prizes = [Prize::Asset { asset, amount: Amount(amount % 2) }];
                let rules = [DrawRule::Asset(AssetId(self.sample_asset().0)), DrawRule::FixedOdds];
                (None, add_draw_rules(build_draw(3, 5, expiry_height, &prizes), &rules))
            }
            24 => {
                let draw_count = ledger.get_summary().draw_count;
                let (draw, _) =
                    self.sample_id(draw_count, 2, |step| step.get_draw_terms().is_some());
                (
                    None,
                    build_asset_tickets(draw, count, self.sample_asset().0, 3 * u64::from(count)),
                )
            }
            _ => {
                let account = self.sample_party();
                let budgets = [(BudgetKind::COINS, amount), (BudgetKind::Items, 2)];
                let operation = match count {
                    1 => build_grant(
                        build_grant_terms(&budgets, &[0, 1], expiry_height),
                        ledger.get_account_grants(account).version,
                    ),
                    2 => MarketOperation::RevokeGrant { grant: self.sample_grant() }.into(),
                    _ => MarketOperation::RevokeAllGrants.into(),
                };
                (Some(account), operation)
            }
        }
    }

    /// Returns the key of a recent grant, which may have ended or belong to another account.
    pub(super) fn sample_scoped_key(&mut self) -> Option<ScopedKey> {
        let grant = self.sample_grant();
        let record = self.ledger.get_grant(grant).filter(|_| self.rng.random_bool(0.5))?;
        Some(ScopedKey { grant, public_key: record.terms.public_key })
    }

    fn sample_table_creation(&mut self, price: u64) -> (Option<AccountId>, Operation) {
        let kind = self.choose_value(&[TableKind::Series, TableKind::FixedOdds]);
        let (asset, mut creator) = self.sample_asset();
        let outcomes = Vec::from_iter((0..self.rng.random_range(1..=3)).map(|_| {
            let (weight, prize, owner) = match self.rng.random_range(0..4) {
                0 => (9, TablePrize::Nothing, None),
                1 => {
                    let (item, owner) = self.sample_item();
                    (1, TablePrize::Item(item), owner)
                }
                2 => {
                    let (collection, issuer) = self.sample_collection();
                    (3, TablePrize::Edition(collection), issuer)
                }
                _ => {
                    let (asset, issuer) = self.sample_asset();
                    (2, build_amount_prize(asset, self.choose_value(&[5, u64::MAX / 4])), issuer)
                }
            };
            creator = owner.or(creator);
            (weight, prize)
        }));
        (creator, build_table(kind, (asset, price), &outcomes))
    }

    /// Returns the coin or another asset, and its probable issuer.
    fn sample_asset(&mut self) -> (u32, Option<AccountId>) {
        if self.rng.random_bool(0.25) {
            self.next_bit += 1;
            return (0, None);
        }
        let (index, creator) =
            self.sample_id(1 + self.count_records(RootKind::ASSETS), 2, |step| {
                matches!(step.get_market_operation(), Some(MarketOperation::CreateAsset(_)))
            });
        let issuer = self.ledger.get_asset(AssetId(index as u32)).map(|asset| asset.issuer);
        (index as u32, creator.or(issuer))
    }

    fn sample_commission(&mut self) -> Option<Commission> {
        let share_ppm = self.choose_value(&[None, None, Some(100_000), Some(875_000)])?;
        build_commission(self.sample_account().0, share_ppm)
    }

    fn sample_grant(&mut self) -> GrantId {
        GrantId(self.sample_market_id(RootKind::GRANTS, |_| false).0 as u32)
    }

    /// Performs [`Self::sample_id`] for the tree of `kind`.
    fn sample_market_id(
        &mut self,
        kind: RootKind,
        is_creation: fn(&MarketOperation) -> bool,
    ) -> (u64, Option<AccountId>) {
        let is_creation = |step: &Operation| step.get_market_operation().is_some_and(is_creation);
        self.sample_id(self.count_records(kind), 2, is_creation)
    }

    fn count_records(&self, kind: RootKind) -> u64 {
        kind.find_root(&self.ledger.list_roots()).leaf_count
    }
}
